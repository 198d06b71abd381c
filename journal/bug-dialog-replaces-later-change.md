# A dialog replaced a colleague's later change

**Found by:** a tester (a model), in the console.

**Symptom:** An open Override dialog restored a pin that a colleague had lifted since, and a rate dialog replaced a later rate. A Close
dialog for one host closed the /22 that a colleague had started meanwhile.

**Cause:** The console fetched the change's version at the submission, so the change outranked all that had happened while the dialog was
open.

**Fix:** The dialog fetches a version, reads the incident again, and compares its state, its traffic and the setting with those that it
showed. The manager refuses the change after any later one. A retry of the same values reuses the version.

**Rejected:** A version from the dialog's opening. It outranks a later change from a dialog that was opened earlier. Each repeated alert
would also refuse the close.

**Cost:** One more read per change. Two changes within one round trip can both be confirmed; the higher version wins, as in the API.

**Tests:** `test_dialogs_keep_what_a_colleague_has_changed`.
