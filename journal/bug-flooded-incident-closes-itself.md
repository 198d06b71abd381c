# An incident closed itself during its flood

**How it showed.** Found by an independent tester (a model). A flood that had no limit for 15 minutes was not limited
when its ingress returned. A second tester showed the same for hosts whose limit belonged to a full member's aggregate.

**Cause.** Only the incident's own limits counted as activity.

**Fix.** Any sign of a flood counts, limited or not, and so does the activity of an aggregate that holds the incident's
limit.

**Test.** `MergeTest.LiftedFloodKeepsIncidentOpen`, `MergeTest.FloodAtBoundaryKeepsIncidentOpen`,
`CapacityAggregateTest.KeepsItsHostsOpen`.
