# The detector undid a close during a partition

**How it showed.** Found by independent testers (models). With the replicas partitioned, the detector's next alert
reopened a closed flood at a replica that had just started, and restored the rule of a duplicate incident.

**Cause.** A hold against the detector existed only in the event log. The enforcers pass on a closed identifier, but not
its floods. An alert that an open duplicate covered was not compared with the holds at all.

**Fix.** A manager sends its holds to the probes, which attach them to every alert for those floods. A replica that hears
the detector therefore has the hold. The probe also ends it after 65 s of silence, and passes on its end by another alert.

**Cost.** A new message and two fields, which release 0.4.0 ignores.

**Left.** The probe keeps holds in memory. One that has reached no replica with the close since its start attaches none, and neither does
a probe of release 0.4.0: `KnownIssueAlertWithoutHoldsUndoesCloseLearnedAtStart`, `KnownIssueAlertWithoutHoldsReinstallsClosedRule`.

**Test.** `DetectorAtOtherReplicaDoesNotReinstallClosedRule`, `CloseLearnedAtStartHoldsAgainstDetectorUntilFloodEnds`,
`AlertEndsHoldAtPartitionedReplica`, `RestartedProbeReportsHoldToPartitionedReplica`. They run the real detector.
