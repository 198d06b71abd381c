# An aggregate dropped its alerts' ports

**How it showed.** Found by an independent tester (a model). Alerts for port 5060 on 16 hosts gave a rule for all ports,
and another service lost over 90%.

**Cause.** An aggregate had only a prefix and a vector.

**Fix.** Only alerts with equal ports and lengths are aggregated. For a full member, differing conditions are dropped
only if the rules do not fit otherwise.

**Test.** `MergeTest.AggregateKeepsPortOfItsAlerts`.
