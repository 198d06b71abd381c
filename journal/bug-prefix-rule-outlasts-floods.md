# An aggregate limited all its hosts while one was flooded

**How it showed.** A known issue of release 0.4.0. After the floods of 15 of 16 hosts had ended, their clients stayed
under the prefix's rule for as long as the last flood lasted.

**Cause.** The aggregate's driver sees only the sum of its hosts.

**Fix.** The hosts that have most of the packets which pass the aggregate's rules get their own drivers. A prefix rule ends
once its count, less those of the narrower rules, has shown no flood for 65 s.

At a full member, the aggregate counts each flooded host's part of its rule. If these parts have been all of the flood for
65 s and their rules fit, the hosts order them, and the member exchanges the prefix rule for the last one.

**Cost.** The prefix's rule ends up to about 2 minutes after the other floods. It stays if over half of the hosts, or 16 of
them, are still flooded. While it awaits the hosts' rules, it passes at least 10 pps for each, as evidence. The rule of a
prefix that was itself alerted is not narrowed.

**Test.** `MergeTest.AggregateEndsWithoutGapWhenOnlyOneHostIsFlooded`,
`MergeTest.AggregateOutlastsPausesOfItsOtherHostsFloods`, `CapacityAggregateTest.NarrowsToLastFloodedHostWithoutGap`. In
`AggregatedHostsTest`: `PrefixRuleEndsWhileUnderHalfOfItsHostsAreFlooded`, `CapacityAggregateYieldsToHostRulesThatFitAgain`.
