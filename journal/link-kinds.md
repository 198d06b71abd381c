# IXP ports and scrubbers

## Problem

A link was a point-to-point link to a member, or an edge. On Linux routers with kernel clients, a tester (a model) saw three wrong results.

| Network | Declared as | Result |
|---|---|---|
| A scrubber that removes the whole flood | `customer` | Its return link, idle in normal times, exceeded its ceiling. The limit failed 97 of 99 requests |
| An IXP port, with a member's flood | `external` | An exit and a reentry, so the whole port was limited too |
| An IXP port, with a non-member's flood | `member` | No limit, and a path through the innocent member |

## IXP ports

The far end of a port differs from packet to packet, so it is a property of a match and not of a link. A sample that one member sent
to an IXP and another received from one has crossed between them, and is then treated as on a member link.

| Option | Assessment |
|---|---|
| Keep the exit and the reentry, and place no limit on a reentry at an IXP | The order of two entries is an estimate from mean TTLs, and copies have no reentries at all |
| Pair two ports only if a configured list of peers contains the other member | A stale list gets a whole port limited. Without lists, the error is a path that omits a non-member between two IXPs |
| Source MAC addresses | Exact, and names a non-member too, but needs new counts at the probes. They now [name and limit peers](ixp-peers.md), but pair no matches |
| Pair the matches of each sample | **Chosen.** Receivers are paired from the victim outward, and no pair may close a cycle. An unobserved port counts if its member's other matches need it |

A member cannot know who sent a packet to its port, so the order in a query places no limit there. That costs one further round trip.
The port's count includes the members' transit, so its entry is judged like a fallback, from its own samples.

While the sending member is silent, its flood is an entry at the port. A boundary would be more exact, but then one silent member of
the IXP would leave every non-member's flood to the fallback, which is off by default.

That limit at first lasted for the usual 60 s after the member had limited the flood itself, and cost the other peers' clients every first SYN.
It now ends after 14 s if the members' outbound ports account for three quarters of the fall of its count, and the port has shown no flood since.
A non-member's small flood that pauses at that time is limited anew at its next pulse. I first looked for the member's flood among the port's samples, but two limits in series leave none.

## A shared port that is declared `member`

The match was discarded, because the peer denies it. It is now an entry if the sample has no other one, the peer matched nowhere, and the
counts of the two ends differ by at least half of those samples' rate. The counts exclude a wrong search window, and copies at its edge.
If the peer counts nothing on the link and has an unobserved way in, one failed mirror explains everything, and the link is a boundary.

Only the requester can know that, so another member hosts such a limit only if it allows fallbacks.

## Scrubbers

A scrubber is a part of its member: a sample that went to it and returned is removed from both links. One that only returned came from an
outside scrubber, and has an arrival that is no entry. The links to a scrubber are sampled if the inbound probes miss what is diverted.
Sampling them always would count each client twice, which is exactly the factor between a peak and its ceiling.

## Members of protocol revision 1

They reject an answer with an unknown kind, so `kind` keeps an old value. An IXP port is `external`, which gives them the reentry as before.
A scrubber's link is a member link from the member to itself, which their path reconstruction passes through.
