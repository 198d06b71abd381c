# A merged incident showed the start of its widest alert

**Found by:** a tester (a model), in the console.

**Symptom:** A host's incident of 6 minutes was "opened" 24 s before its close, when its /22 was alerted.

**Cause:** The wider alert becomes the primary record, whose opening was shown.

**Fix:** Lists, pages, reports and the notification of the close have the earliest opening among the records that the token may see. The
notification of an opening keeps its own alert's.

**Tests:** `test_dialogs_keep_what_a_colleague_has_changed`.
