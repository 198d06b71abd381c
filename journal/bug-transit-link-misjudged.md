# Outbound links with transit were misjudged

Found by the simulator, and traced by an independent tester (a model). Repeated packets in transit got a link limited, a
rule dropped clients in transit, and a small unprobed entry was negligible.

**Cause.** Copies can lack their inbound match more often than was assumed. The count was reduced to the link's own
part, but its ceiling was not. A few samples replaced the balance of the counts.

**Fix.** Copies name an outbound link only if none arrives at its member, or the member sends more than it receives.
Requiring the link's own balance alone missed true entries whose member lacks a count. Clients in transit get the
ceiling. Labelled floods use the balance; using it for the rate test limited a clean link.

**Cost.** None measured.

**Test.** The schedule files `repeated-packets-in-transit`, `transit-clients` and `outbound-rate-underestimated`.

**Several first entries.** Identical packets can enter at several members, but only the last entry in link order was kept for
each sample. On the other outbound links the sample counted as transit, which scaled their counts to 0 and ended their limits
during the flood (`varied` 211102121). A sample is now never transit on a link that is one of its first entries
(`TransitCounterTest`).
