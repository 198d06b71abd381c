# An alert was answered with a closed identifier

**How it showed.** A history check reported an alert whose identifier was not open afterwards; its successor opened
seconds later. The same seed did not repeat it, so the cases below come from the source.

**Cause.** The reply did not wait for a close that the enforcers had already recorded, or for the end of a catch-up, in
which no successor opens. An alert also shared the event of one that was under 1 s older. If the replicas disconnected
between the two, a close that knew the first alert cancelled the second.

**Fix.** The reply waits in both cases, and then names the successor. No event is shared across a change of the
replicas' connection.

**Cost.** Such a reply takes up to 3 s longer.

**Left.** A replica that reaches neither the closing replica nor its own enforcers answers with the old identifier.
Until another member's rejection has lasted 3 s, it cannot tell that
partition from a failure of those nodes, in which it must accept a repeated alert and answer with the same identifier.
No reply is right for both. The successor opens when the close arrives.

**Test.** In `AcknowledgedChangeTest`: `AlertGetsSuccessorOfCloseThatEnforcerHasRecorded`,
`AlertGetsSuccessorOfCloseThatArrivesDuringCatchUp`, `AlertAfterCloseDoesNotShareEventOfAlertBeforePartition`.
`MissedCloseTest.KnownIssueAlertDuringPartitionGetsClosedIdentifier` is an expected failure.
