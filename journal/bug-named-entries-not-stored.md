# An open incident lost its named entries

**How it showed.** Found by an independent tester (a model). Over a minute after a flood, a restart of all replicas
emptied `ingress`. So did a driver that stepped down for one that had started during a partition.

**Cause.** Findings were treated as recomputable, which holds only while the digests have the flood. A report replaced
the receiver's findings.

**Fix.** The driver writes snapshots to the event log, and a standby does so if the driver has not for 3 s. A view adds
what any snapshot has and the current report lacks. Snapshots are not given to the driver, so no decision depends on
them.

**Cost.** An event of a few kilobytes per change, limited by a token bucket. A replica of release 0.4.0 lists each as
`incident_changed` in its audit log.

**Test.** `StoredFindingsTest.OpenIncidentKeepsEndedFloodOverRestartOfAllReplicas`,
`StoredFindingsTest.DriverThatStepsDownKeepsNamedEntries`,
`StoredFindingsTest.StandbyStoresFindingsOfDriverWithFullDisk`.
