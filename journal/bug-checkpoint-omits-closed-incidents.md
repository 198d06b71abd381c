# A restart forgot closed incidents

**How it showed.** Found by an independent tester (a model). After 50,000 further events and a restart, the only closed
incident was not listed and its report gave 404.

**Cause.** The checkpoint kept only open incidents, although the catalog serves the last 200 closed ones and resolves
10,000 identifiers.

**Fix.** The checkpoint keeps what the catalog keeps, and only the latest of the changes that replace each other. One
that release 0.4.0 wrote is rebuilt from the log, or used as it is if the archive is unreadable.

**Cost.** A larger checkpoint, and one full read of the log at the first start. Two tests had required the omission, and
now require the closed incidents.

**Test.** `CheckpointTest.KeepsAsManyClosedIncidentsAndFindingsAsTheCatalog`,
`CheckpointTest.RestoresClosedIncidentsThatRelease040Omitted`.
