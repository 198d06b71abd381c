# A merge replaced a host's rule by one that missed its flood

**How it showed.** Found by an independent tester (a model). After an alert for its /24, a host's rule was withdrawn in
favor of a prefix rule for another signature, and its flood passed.

**Cause.** An incident had one driver. A merge stopped the host's, and the prefix's judged all traffic by the prefix's
ceiling.

**Fix.** An incident only groups identifiers. Each alerted destination is a target with its own driver, ceilings and
leases. That was not enough for aggregates, which still withdrew a host's rule for any rule of the same vector. They now
do so only for one that matches the host's flood.

**Cost.** One driver and one set of rules per alerted destination.

**Test.** `MergeTest.PrefixRuleForOtherFloodDoesNotReplaceHostRule`,
`MergeTest.AggregateRuleForOtherFloodDoesNotReplaceHostRule`.
