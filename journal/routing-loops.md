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
A flood of SYNs never is one.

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
| Enters a member unprobed, leaves on X, returns on the probed P | Enters on P, leaves on X, returns unprobed | Nothing before a limit. Behind one on P, X keeps its rate only in the first case, but the member cannot verify an order for X: each sample has an arrival there, as transit has |
| Enters on A, leaves, returns on B | Enters on B, leaves, returns on A | The mean TTLs, unless other packets with the right TTLs share one link: 10% with TTL 255 raise its mean by 20 hops |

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
