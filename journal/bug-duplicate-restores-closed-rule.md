# A duplicate incident restored a closed rule

**How it showed.** Found by an independent tester (a model). Each side of a partition had an incident for one flood, and
the operator closed the side that had adopted the other's lease. The rule returned after the other side's manager
restarted. With three managers it also returned after a takeover or a repeated alert. Release 0.4.0 is not affected.

**Cause.** Since e52d466 a close leaves an adopted identifier open, so a member rejects the duplicate's orders only if they
state an alert time before the close. They stated none if any replica responded, and otherwise the time of the process's
start or of its last contact with a replica.

**Fix.** While any replica is unresponsive, orders state an upper bound for the incident's latest stored alert: the arrival
time of another replica's alert, and the wall clock time plus 2 s of a local one that is read from the disk. A target
states the latest bound of all records that it serves, and an aggregate's own opening does not count. Undoing
e52d466 would again let a close end a wider incident whose alert was acknowledged.

**Cost.** A repeated alert that only an unresponsive replica has stored does not outrank a close. A forward step of the
wall clock across a restart can make an alert appear older than a close. New leases are then rejected until the next alert.

**Three managers.** A restarted replica dated another replica's stored alert by the time at which it read its disk, so the rule still
returned. It now converts the alert's time with the writer's measured clock. If the writer has not been reachable since, a
member with three managers assumes the allowed skew of 4 s. A writer's clock that was further behind can then make an alert appear older
than a close. After a takeover the duplicate has no rule, but was once still open 30 s after the partition.

**Test.** `PartitionedDuplicateTest.RestartOfOtherReplicaDoesNotReinstallClosedRule`, the test of that name in
`PartitionedMergeTest`, and `ThreeManagerDuplicateTest`.
