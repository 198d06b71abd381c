# A restarted replica acknowledged changes with one copy

**How it showed.** Found by an independent tester (a model). After 8 of 16 clean restarts, the first alert got
`copy_count` 1, and its close at the other, healthy replica got status 404.

**Cause.** An append waited only for connected replicas, and a process that has just started or resumed has no
connection. The lookup of an incident ignored a stale history.

**Fix.** For up to 2 s after a start or a pause, an append also waits for the replicas that are not connected. An
unknown identifier gets status 503 unless the history is current.

**Cost.** If the other replica is down, replies in those 2 s are delayed, and a mistyped identifier gets 503.

**Test.** `ReplicatedLogTest.AppendAfterStartWaitsForReplicaToConnect`,
`IncidentTest.StaleReplicaDoesNotDenyAcknowledgedIncident`.
