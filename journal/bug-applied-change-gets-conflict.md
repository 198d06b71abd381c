# A change got 409 although it was in force

**Found by:** a tester (a model), on the daemons. A regression of the check after a confirmation.

**Symptom:** An alert for the surrounding prefix arrived while a lift with `If-Match` awaited its confirmation. The lift got 409 and stayed.

**Cause:** The check prepared the change again, for the new primary, which is later than the request's version.

**Fix:** It checks only whether the written change has been replaced or closed, on the record that it was written for.

**Cost:** None.

**Tests:** `RetriedChangeTest.PrefixAlertDuringConfirmationIsNoConflict`.
