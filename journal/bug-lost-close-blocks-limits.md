# An incident whose close was lost absorbed alerts

**How it showed.** Found by an independent tester (a model). After a restore, or the loss of the only disk with a close,
the incident was open again and never got a limit. A duplicate from a partition limited again.

**Cause.** The members' enforcers remembered the close and rejected the orders, but the victim did not learn from that.

**Fix.** A replica stores a close that its enforcers have recorded. It believes another member only if it can have
missed a close and nobody holds a lease. An incident whose opening was unshared or refused always sends the age of its
latest alert, which members compare with their closes.

**Cost.** A learned close has the actor `bifrost` and the time of learning.

**Test.** `AcknowledgedChangeTest.RestoredIncidentLearnsItsCloseFromIngress`,
`AcknowledgedChangeTest.AlertThatJoinsRestoredIncidentGetsLimit`,
`AcknowledgedChangeTest.CloseWithOneCopyAppliesToDuplicateAfterDiskLoss`,
`AcknowledgedChangeTest.CloseWithOneCopyAppliesToRefusedDuplicateAfterRestart`.
