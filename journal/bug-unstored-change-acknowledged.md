# A change got 200 although the log lacked it

**How it showed.** Found by an independent tester (a model). A close that had failed on a full disk got 200 when
repeated, and the incident reopened after a restart. Overrides of an incident whose opening had failed were acknowledged
and lost. A replica showed a close that it had not stored.

**Cause.** Openings and closes take effect in memory even if the write fails, and later requests looked only at memory.

**Fix.** Such an event is retried before any later one. A repeated request waits for that write, and a replica shows
`closing` until it has stored the close.

**Cost.** Up to 64 MiB of events wait in memory.

**Test.** `AcknowledgedChangeTest.RepeatedCloseFailsUntilItIsStored`,
`AcknowledgedChangeTest.CloseFromEnforcerIsStoredBeforeItIsAcknowledged`,
`AcknowledgedChangeTest.RateIsStoredWithOpeningThatFailed`,
`AcknowledgedChangeTest.ReplicaShowsCloseOnlyOnceItIsStored`.
