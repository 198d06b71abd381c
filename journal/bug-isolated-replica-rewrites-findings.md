# An isolated replica replaced a closed incident's findings

**How it showed.** Found by an independent tester (a model). The standby was partitioned from before a flood until 15 s
after the close. The closed incident then had no flood in its chart, and listed every member as unreached. The bug came
with the stored findings.

**Cause.** The snapshot whose chart ended last was preferred, also if it ended after the close. A driver that reached no
probe recorded a rate of 0, and one replica's chart hid the other's points over its whole interval.

**Fix.** A closed incident's chart ends at the close, so a snapshot replaces the close's findings only if those were
already outdated then. An impaired driver that measures nothing records no point, and other replicas' points fill the
gaps of a chart. That also repairs the chart of an open incident.

**Cost.** A chart has no points for a time in which no replica reached a probe.

**Test.** `IsolatedStandbyTest`.
