# An alert joined an incident for one packet length

**How it showed.** Found by an independent tester (a model). An alert without a vector got 200, and its SYN flood was
never limited.

**Cause.** It joined an incident of the same destination that matched only one length, which was not widened because it
already had every vector.

**Fix.** A record is widened whenever its filter does not cover the alert.

**Test.** `MergeTest.AlertWithoutVectorWidensIncidentThatHasOnlyLength`.
