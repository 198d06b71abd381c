# Routing loops and the order of two entries

## Problem

A customer's router returned packets for unused addresses by its default route, so each crossed the victim's link about 27 times in each
direction. That link was named with a share of 87%, against 13% for the true entry. An independent tester (a model) found it.

Digests say which links a packet crossed, and not in which order or how often. Every error here came from an assumed order.

## Loops

An inbound match on a customer link of the victim's member is a *return* if it follows the delivery.

| The sample's other matches | Rule | Why |
|---|---|---|
| It also arrived on another link, and returns on the link that delivered it | Return | It needs no second entry |
| It returns on a second link, and every exit of the member is observed | Return | A detour needs a further exit |
| The same while an exit is unobserved | Return if the TTL or the counts show it | Both a loop and a detour fit the matches |
| It arrived nowhere else, and the member has an unobserved way in | Return if the TTL shows it | It may also have started at the customer |

A TTL never rises, and the member's routers lower it. A link that feeds the delivery therefore has a higher mean TTL than the delivery,
and a return does not. The means compare only if 90% of the delivered samples are the loop's. Counts help otherwise: only a loop delivers
more packets than arrive, and returns cannot outnumber deliveries. Without exact counts, which take 1 s, the samples name nothing.

An error toward "return" is bounded. The other entry, or the outbound link, still carries every packet of the flood and is limited.
An error toward "entry" limits only what the customer sends to the victim's own addresses.

The victim's replies to forged sources in its own prefix start on its link, so packets that may be such replies keep that entry.
A flood of SYNs never is one. The two differ only in their mean TTLs (`ExchangedEntriesDifferOnlyInTheirMeanTtls`), by about one hop.

A first attempt compared the TTLs too, and failed because the member refused the outbound order: every sample had an inbound match.
The member now ignores an inbound match on the ordered customer link itself. That protects no transit, since such a packet entered at
this member in either case.

A second attempt also compared the means behind the limit. One direction then has 40 pps, and both were named within 10 s, probably because its
mean is noisy. Where the two counts differ by half, they now decide alone.

The order in a query leaves out the customer links of the victim's member, which costs their floods one local round trip.

### Rates

Shares and rates scale the passes down to the entry's count. An unprobed entry has no count. Its 500 pps with 11 passes each have the
same counts, mean TTLs and matches as 5,500 pps with 11 different TTLs that each return once. Only a packet that is sampled twice differs, and
at production rates none is. The rate is therefore marked as a lower bound, for 128 passes; it was 11 times too high.

## Entries that cannot be ordered

| Ground truth | Twin with the same matches | What still separates them |
|---|---|---|
| Enters a member unprobed, leaves on X, returns on the probed P | Enters on P, leaves on X, returns unprobed | The mean TTLs, as in the next row. Behind a limit on P, X keeps its rate only in the first case, but the member cannot verify an order for X: each sample has an arrival there, as transit has |
| Enters on A, leaves, returns on B | Enters on B, leaves, returns on A | The mean TTLs, unless other packets with the right TTLs share one link: 10% with TTL 255 raise its mean by 20 hops. Behind a limit on the first entry, the counts |

`ExchangedEntriesDifferOnlyInTheirMeanTtls` builds both pairs and compares the members' answers byte for byte. A second reader (a model) found
two errors in the first version of this table, which called both pairs undecidable:

- It said that nothing separates the first pair before a limit. The mean TTLs do, but a wrong guess there would limit an exit that only
  carries transit, and the member could not check it. Not using them is a choice.
- Other packets hide the order only if every watched filter matches them. A signature's filter usually excludes them, so the entries are now
  compared by the filter whose counts agree best. That fixed `SignaturesTtlsOrderIngressAndReentry`. `MixedTtlsSwapEntryAndReentry` still
  fails, probably because the first rounds have only estimated TTLs and outweigh the few samples that pass the limits.

In both rows the harm is a wrong label. Every packet of the flood crosses P, and both A and B, and these links are limited whichever
comes first. No link without the flood is. `DetourTest` checks that for each ground truth and its twin.

If the exit and the reentry belong to different members, the packets that the reentry's limit drops name the exit. That fails if the
exit's ceiling is over 500 pps and its member's counts do not balance: link samples prove no higher rate. Only the reentry's member could
state one, and could then have a busy innocent exit limited. Release 0.3.0 named such exits from mean TTLs, which also named transit links.

## Stalled mirrors

A mirror that stalls denies the packets that it holds, so its member seems to originate them. Samples from an unusual silence of any link
into the member were therefore discarded. A periodic job looks like such a stall, and hid a true unprobed entry for good.

A stall ends with its backlog, and the backlog has digests. The samples are now looked up once more, up to 1 s after the silence's end,
and count if they are absent there too. The silences of the members behind unprobed member links count as well; the simulator's `backlog`
850100051 limited a transit link without them. A stall that lasts for over 6 s still equals an idle link.

Two later failures made a member link the entry of packets that its peer had "neither seen nor counted":

| Seed | Cause | Fix |
|---|---|---|
| `backlog` 230304638 | The first guess was the stall itself. The peer's counts would have refuted the denial, but its manager pruned the lookup: summaries were searched only up to the samples' time, and the backlog came later | For old samples they are searched up to the present |
| `early` 200604006 | A copy lay just outside the peer's buckets, and the counts of a young flood differed by over 10% | A denied copy is no evidence |

## Silent mirrors

| Link with the silent mirror | What else is observed | Result |
|---|---|---|
| Member link with two probes | The far end's match | Was already transit |
| Member link with one probe | The sample arrived at the peer, and has no other way out of it | Now transit. It was listed as undecidable, but its supposed twin has no match at the peer |
| The same, and the peer has an unobserved edge link | The same match | Equals a detour over two unprobed links |
| Edge link, silent in both directions since before the flood | Nothing | Equals a link that has failed, and whose traffic has moved to the unprobed one (`SilentMirrorOfAnEdgeLinkEqualsAnUnprobedEntry`) |
| Edge link that recorded the flood before its silence | The flood's earlier matches on that link | Decidable, but not fixed: a rule ordered on those matches would count the flood |
| Edge link with a rule | The rule's drop counter still rises | Decidable, but not used. The counter is read every 5 s, so two readings can take longer than the deadline for the twin's name |

If the stall precedes the flood, no decision on the present inputs passes both the schedule and its twin, in which the link fails and its packets take an
unprobed link of the same member. Every probe receives the same packets at the same times in both, and the silent probe has no evidence for a rule that could count.
L4 demands the outbound link's name in the twin, and that name is a violation in the schedule. A longer wait only moves the stall at which this happens, and breaks L4
for every failed link. `AmbiguousScheduleTest` plays such a pair.

That proof was wrongly applied to `degraded` 250508470, which is **decidable but not fixed**. Its flood crosses `x0` from 2.8 s, and the mirror holds its packets only
from 5.9 s to 28.5 s. The probe has recorded those 3 s, and `x0` is named with 741 matches at 18.9 s. A rule on `x0` would count packets in the schedule and none in the twin.
The product instead limits `victim0` (out) at 17.1 s, and its order for `x0` is refused with `insufficient_evidence`: 0 of its samples match. A fix would order the rule
with the earlier matches, and read its counter before it names the outbound link.

The second row has a twin of its own: the peer dropped the packet after a detour. TTLs separate them. A first version compared the means behind
a limit too, where the two links carry different packets, and limited the transit link after 10 s.
