# A full member's aggregate lost its lift, or outlasted a close

**How it showed.** Found by an independent tester (a model). A lifted link was limited again after 50 s. A closed host
stayed limited although no other host was flooded.

**Cause.** Such an aggregate is its own incident. Without a limit it counted as idle, and its successor had no override.
It was kept for as long as two hosts under it were open.

**Fix.** It stays while it has an override. After one of its hosts is closed, it is retired unless another one shows a
flood.

**Cost.** A host whose flood the rule hid is unlimited until its own driver orders.

**Test.** `CapacityAggregateTest.LiftOutlastsPauseOfFlood`, `CapacityAggregateTest.EndsIfOnlyClosedHostIsFlooded`.
