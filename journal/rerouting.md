# Rerouting around a lost site

## Problem

With one of three sites cut off at 1,000 networks, 10 of 361 reachable entries were never limited
([scale.md](scale.md)). There were four causes:

- The origin tried three paths per member, however many existed.
- Each relay repaired routes with its own partial view, and could not use the members above it. The
  lost members were passed from relay to relay, at one delegation each time.
- A silent neighbor was reported only after half of the timeout, and an order has 2 s in all.
- Every request, each order included, learned the failures again.

A relay that withheld an answer but kept replying also caused a timeout and no retry.

## Options

1. **Link-state gossip.** Not built. Losing a site changes the state of most managers, so each would
   verify about a thousand signed updates just as the alerts arrive. Overload makes links flap, and
   the updates would add to it.
2. **Remember failed hops and keep local repair.** Not built. Relays agree on routes only if every
   delegation carries the whole list, about 10 KB, and each relay still runs its own search.
3. **The origin routes.** Chosen. A delegation carries its subtree, and a relay only fails over between
   replicas. The origin knows each attempt's exact path, so it can keep an invariant: a member
   without an answer has an attempt in flight on a path with no known failed hop, if an untried one
   exists. Every failed attempt adds a failed hop, so the search ends at the member or at a cut.

The price is that a repair costs a round trip from the origin. I expected that to lose on long paths,
and it did only when the cut began after the request had spread (the rows for 0.2 s below).

## Trust

A relay's report is unsigned, and is accepted only for members routed through that relay. Each signed
answer also lists the responder's unavailable neighbors, at no extra signature. That confirms or
revokes reports, which is how a recovered hop comes back into use within the same request.

No report forbids a route. A member that is unreached, or overdue at half of the timeout, is retried
on a path that avoids its earlier relays, and there a suspect relay costs more than a reported hop.
Otherwise a relay could report every other hop to a member as failed and keep the only clean route.
The origin does not remember such a relay, so it can delay every request by half of its timeout.

## Measurements

The production service on `SiteOutage` of `tests/unit/trace`, driven by a temporary program: two
replicas, sites 20, 130 and 150 ms apart, and the middle site and 2% of the other managers silent.
Heartbeats time out after 1.35 s. Each row sums 8 origins. A query has 4 s; afterward each reachable
member gets its own request with 2 s, like an order. The tiered graph is the lab's, with 1,000 members
spread over the sites in turn. On Cogent (197) and GÉANT (40) a site is a region. Cells give old / new.

| Graph | Cut starts at | Reachable but unanswered | Answer p99 (s) | Delegations per query | Orders lost |
|---|---|---|---|---|---|
| Tiered, 2,672 reachable | -10 s | 0 / 0 | 0.76 / 0.77 | 2,937 / 507 | 1 / 0 |
| | -1 s | 1 / 0 | 2.91 / 1.12 | 2,300 / 1,077 | 6 / 0 |
| | 0 | 4 / 0 | 2.91 / 1.71 | 2,374 / 2,124 | 9 / 0 |
| | 0.2 s | 16 / 0 | 1.71 / 1.60 | 2,255 / 2,253 | 16 / 0 |
| Cogent, 554 | -10 s | 0 / 0 | 0.91 / 0.63 | 240 / 95 | 0 / 0 |
| | -1 s | 1 / 0 | 3.01 / 1.17 | 205 / 132 | 11 / 0 |
| | 0 | 15 / 0 | 3.06 / 1.92 | 209 / 174 | 11 / 0 |
| | 0.2 s | 25 / 0 | 1.43 / 2.25 | 312 / 338 | 11 / 0 |
| GÉANT, 96 | -1 s | 0 / 0 | 3.07 / 1.28 | 80 / 44 | 0 / 0 |
| | 0.2 s | 1 / 0 | 2.02 / 2.36 | 95 / 88 | 0 / 0 |

The old p99 omits the members that never answered. An order that is sent as the cut begins, with no
earlier query, can still miss its 2 s: 5 of 126 did on the tiered graph, and 6 before.

Each change's own gain, on the tiered graph:

| Change | Without | With |
|---|---|---|
| Remembering failed hops: delegations of a query, cut at -10 s | 507 | 410 |
| Awaiting a relay's answer before using its hop to a suspected member: the same | 730 | 507 |
| The same, cut at -1 s | 1,405 | 1,074 |

## Telling the round not to wait

A round waits for 90% of the members, so a lost site made it wait for its whole timeout. The router
now reports each member that has no route. My first version required a failed hop on every route, and
gained nothing for a fresh cut: one untried hop into the dead region gives all of it a clean path, and
a dead hub has dozens. A member with two failed hops into it now counts as down for this report only.
The time until 90% had answered or been reported fell from 2.71 to 1.07 s for a cut at -1 s, and from
4.00 to 1.71 s for one at 0 (the worst of 8 origins).

I also expected fewer than 4 delegations per member in the regression test, whose graph is denser.
A cut at 0 took 5.4, because until heartbeats time out only a delegation to each replica finds a dead
hop. That lasts 1.35 s per outage.

[scale.md](scale.md#after-origin-routing) has the runs on real hosts.
