# An aggregate replaces working host rules by one that passes the flood

**How it shows.** Found by an independent tester (a model). 30 hosts of a /27 are flooded, and another one has 4,000 pps of
normal traffic with the same headers. The prefix's rule passes 95% of the floods. At a FlowSpec member, a prefix's SYN rule
passed all of them.

**Cause.** A host's rule is withdrawn for any wider rule that includes its filter, whatever the rate. That rate is the
prefix's ceiling, and no host is an outlier, because all are flooded alike.

**Not tried.** An aggregate would have to be retired if its rate far exceeds the sum of its hosts' ceilings.

**Test.** `AggregatedHostsTest.KnownIssueAggregateWithBusyHostPassesFloods` is an expected failure.
