# A merge discarded overrides

**How it showed.** Found by an independent tester (a model). After a wider alert, a lifted link was limited again, and a
pinned clean link was named and could not be reset. A second tester broke the first fix twice: a pin for DNS replaced a
lift for SYNs when an alert without a vector merged them, and a host that such an alert took out of its prefix's
incident lost the lift.

**Cause.** Only the primary record's overrides were read. The first fix scoped an override by its destination alone, and
assumed that a record never leaves its incident.

**Fix.** An override keeps the destination and vector that its record had when it was made, and only a later one that
includes both replaces it. A merged record is [not widened](bug-widening-splits-incident.md). An aggregate
covers no host with an override.

**Cost.** A wider rule spares a link that is lifted for one of its hosts.

**Test.** `MergeTest.LiftAndPinOfHostSurviveWiderAlert`, `MergeTest.PinOfHostNeitherWidensNorNamesItsLinkAndCanBeReset`,
`MergeTest.AggregateDoesNotCoverHostWithOverride`, `MergeTest.OverridesKeepTheirVectorsInIncidentOfAllVectors`,
`MergeTest.WidenedHostKeepsLiftOfItsFormerIncident`.
