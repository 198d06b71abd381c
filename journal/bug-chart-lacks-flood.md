# The chart of an incident that closed itself lacked its flood

**How it showed.** Found by an independent tester (a model). Its highest point was the clients' rate.

**Cause.** A replica kept 15 minutes of points, which is also the idle time before the close.

**Fix.** Older points are thinned to the peak of each interval instead of being discarded.

**Cost.** Up to 240 more points per target.

**Test.** `StoredFindingsTest.ChartOfIncidentThatClosedItselfShowsFlood`.
