# A second flood of a third of an aggregate's hosts is misjudged

**How it shows.** Found by an independent tester (a model). 6 or 7 of 16 aggregated hosts get a second flood on a link that
carries the other hosts' clients. Below the prefix's ceiling, it is never limited. Above it, the prefix's rule drops 87% of
those clients' packets.

**Cause.** An outlier needs three times the hosts' mean, which a third of the hosts cannot all have.

**Fix.** Each host's unlimited traffic is also compared with its own profile, whatever the other hosts receive. A flood that
is confined to at most half of the hosts gets [no prefix rule](bug-prefix-rule-for-flood-of-one-host.md).

**Test.** In `AggregatedHostsTest`: `SecondFloodOfManyHostsIsLimited`,
`LargeSecondFloodOfManyHostsSparesClientsOfOtherHosts`.
