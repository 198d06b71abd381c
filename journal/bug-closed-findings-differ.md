# A closed incident's findings depended on the replica

**How it showed.** Found by an independent tester (a model). A replica that had missed a close served no findings, a
close at a replica that had just started stored none, and `unreached` was empty after a restart.

**Cause.** The view preferred a replica's last report, even an empty one, to the close. The close had only what its
writer knew, and no field for `unreached`.

**Fix.** A closed incident's findings follow from the stored events alone: all of its closes and snapshots. A replica
that knows more than these adds a last snapshot. Memory supplies only the state of the limits whose withdrawal is
unconfirmed.

**Cost.** The chart has 120 points right after the close, also at the driver.

**Test.** `StoredFindingsTest.ReplicaThatMissedCloseShowsItsFindings`,
`StoredFindingsTest.DriverCompletesCloseOfReplicaWithoutReport`,
`StoredFindingsTest.ClosedIncidentKeepsUnreachedMembers`.
