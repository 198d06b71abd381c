# An alert was lost to an earlier close

**How it showed.** Found by an independent tester (a model). An alert that joined an incident after another replica had
closed it got 200 and no limit. One that raced with a close ordered under the closed identifier for good.

**Cause.** A joining alert wrote no event, and a driver kept its first identifier.

**Fix.** The alert is an event. If it is later than the close, every replica opens the successor that it names, and a
driver orders only under an open identifier. A second tester broke the first version in three ways: a learned close,
which has the time of learning, ended a later alert for a host; a successor lacked the overrides that followed the
close; and a successor stayed open when the real close proved to be later than its alert. Only an original close now
ends a merged alert, and a successor records its origin and orders with the real age of its alert.

**Cost.** One event per second, incident and filter at most.

**Test.** `AcknowledgedChangeTest.JoinedAlertBeatsEarlierCloseAcrossPartition`,
`AcknowledgedChangeTest.WiderAlertThatRacesWithCloseGetsLimit`,
`AcknowledgedChangeTest.LearnedCloseKeepsLaterAlertForHostOfPrefix`,
`AcknowledgedChangeTest.SuccessorHasOnlyChangesThatFollowedTheClose`,
`AcknowledgedChangeTest.LearnedCloseDoesNotLimitForEarlierAlert`.
