# Dialogs altered values that the operator had not touched

**Found by:** a tester (a model), in the console.

**Symptom:** Confirming the rate dialog turned an automatic rate into a fixed one. The Override dialog dropped a bit rate. A note was cut at
4,096 characters and saved.

**Cause:** The first field held the computed rate, the second dialog knew no bit rate, and `maxlength` truncates pasted text.

**Fix:** The field is empty for an automatic rate, which the tile now names. The bit rate has a ticked box. The manager refuses a long note,
and the dialog keeps its text.

**Tests:** `test_dialogs_keep_what_a_colleague_has_changed`, `test_note_reaches_the_chosen_customer_whole`.
