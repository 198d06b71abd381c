# A paused replica reopened a closed incident

**How it showed.** Found by an independent tester (a model). An alert of the detector or of FastNetMon's script waited in
the socket of a stopped replica. The other replica limited the flood, and the operator closed the incident. The first
replica resumed, opened a new incident and installed a rule.

**Cause.** An alert was dated by its processing.

**Fix.** A detector's alert carries its time, and a request has the time at which the kernel received it (`TCP_INFO`).
An alert that has waited over 2 s waits for a current history, and is refused if an operator has since closed a covering incident.
Waiting only for the catch-up failed, because it ends when the pause has closed the connection.
Refusing the requests of closed connections instead would break clients that half-close.

**Cost.** Such an alert waits up to 3 s longer. A detector's alert that is over 60 s old is dropped.

**Left.** A replica that resumes into a partition does not know the close, and accepts the alert as if the other
replica had failed (`KnownIssueDelayedAlertUndoesCloseDuringPartition`). Its orders carry the alert's arrival time, so the
members reject them, and the incident is closed when the replicas meet (`DelayedAlertInstallsNoRuleAfterCloseDuringPartition`).
An attempt to refuse the alert from the local enforcers' record of the close did not change the reply.

**Test.** `AlertThatWaitedAtPausedReplicaDoesNotUndoLaterClose`, `DetectorAlertThatOutlastedRetentionOpensNoIncident`.
