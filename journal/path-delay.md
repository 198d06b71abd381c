# Packets that take longer than the search window

## Problem

A probe searches from 0.5 s before a sample's time. In runs on 48 hosts the lab delayed packets by up to 25 s, and a transit link was limited; so was one in
a loaded reflection run. `PathDelayTest` reproduces it with one queue of 2 to 25 s, on the production state machines in simulated time:

| Queue | Before the fix |
|---|---|
| Inside a member with an unprobed edge link | Its outbound link was named and limited, and the true entry never |
| On a member link, and draining | The far end counted less than the near end, so that link passed for a port shared with non-members |
| On a member link, and constant | The entry was never named. Another entry's share was 0.14 for 0.25 |

A bucket lasts a second, so some samples still match up to 1.5 s of delay. The invariant is that **a denial is evidence only for the searched window**, and nothing
bounded the path's delay to that window. An inbound match on an edge link needs no denial, so only links with transit were wrong.

## Options

| Option | Assessment |
|---|---|
| Always search 10 or 30 s | Not built. 6 to 18 times the trials: a first round's μ rises from 0.125 to about 2, and any gap of that time makes the samples unknown |
| A probe searches further back if it counts more than it matched | Not built. Every limited link does, and a probe cannot tell a delayed packet from its earlier copy. Members of 3ceab89 would not do it |
| Suspect a delay only if the upstream counts exceed their matches | Not built. A queue that drains in a burst inflates the downstream count and hides the excess |
| The second lookup of a [mirror's backlog](bug-mirror-backlog-names-transit.md) | Not built. It is a whole round, and lists every gap of the longer window in `unreached` |
| **Look up 64 of the entry's samples over 30 s, at the members that denied them** | Chosen. Early matches also measure the delay, so the true entry is found |

The round's outcome waits for that lookup. Delivering it first would have counted the entry's samples as untraced in shares and rates, and started a further round.
The cost is one round trip before the first name of a link with transit, and again whenever its own rate has grown by a quarter. Limits in the query do not wait.

## Checks

A tester's router model with real daemons had standing queues of 3 and 10 s, a draining and a bursty one. In each, only the true entry was named, after 0.3 s. Its case with queued clients needed
[a further fix](bug-queued-acks-look-like-a-flood.md).

The simulator's `queues` family has one or two queues of 0.5 to 5 s each. Under the gate, none of seeds 1 to 320 breaks P2, L2 or L3. Thirteen break another check:

| Seeds | Check | Cause |
|---|---|---|
| 37, 180, 187 | `deadline` | Two queues add up to 6.5 to 9.3 s, and the name is due in 10 s |
| 21 | `deadline` | Probably the cost of that fix: the SYN flood is about as large as the queued clients on its links |
| 176, 237, 266, 290, 299 | `deadline`; in 299 also `clients` | Not diagnosed |
| 76, 134, 312 | L1 | Not diagnosed |
| 282 | `clients`, `release` | Not diagnosed |

Under the strict policy, three of seeds 1 to 100 break L2: 5, 67 and 81. In 5, uploaded samples put clients that retransmit above their ceiling. Assuming retransmissions behind every queue of 1 s
did not fix it, and was dropped. The other two are not diagnosed.

## What remains

- A delay of over 30 s, or one beside a gap in the same upstream link, still passes for an entry.
- The last 20% of a link's own rate is not checked, so a delayed flood that small is attributed to a link with larger traffic of its own.
- While a queue drains behind a new limit, an unprobed entry on the same outbound link is overstated: 0.41 for 0.25 with a queue of 3 s.
- Traces of uploaded packets keep the window of 0.5 s that P1 assumes.
