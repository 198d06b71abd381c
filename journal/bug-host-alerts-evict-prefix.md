# Host alerts evicted their own prefix

**How it showed.** Found by an independent tester (a model). After 1,100 alerts inside an idle /19, its incident was
open but limited no further flood.

**Cause.** Each host became a target. At 1,024, the oldest idle target was retired, which was the /19.

**Fix.** From 512 targets on, a covered alert joins the target that covers it. Alerts outside the prefix could still
evict it, so a target that covers another one of its incident is now never evicted.

**Cost.** Such a host is judged by the prefix's ceiling.

**Test.** `MergeTest.AlertsWithinPrefixDoNotEvictItsTarget`, `MergeTest.FullTargetTableDoesNotEvictPrefixOfOpenIncident`.
