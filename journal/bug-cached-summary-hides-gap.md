# A cached summary hid a gap that was learned later

Found by an independent tester (a model). After a tunnel revealed 12 s of loss, traces of that time still said "not
seen".

**Cause.** The manager took a summarized interval for final.

**Fix.** A probe has a coverage version, which changes when a gap reaches into a summarized time. It sends its status
within a tick, and the manager discards summaries of another version.

**Cost.** Two optional protocol fields, and one full summary after each such gap or restart of a probe.

**Test.** `LookupTest.GapInASummarizedIntervalChangesTheCoverageVersion` and
`QueryResponderTest.NewCoverageVersionInvalidatesCachedSummaries`.
