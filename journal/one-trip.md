# The order that travels with the query

## Problem

In 0.3.0 a limit took a round trip for the query, then half of one for the order, and the order waited for the slowest
member's answer. The floor is one way: 0.04 s at 40 networks, against a measured median of 0.144 s.

## Design

`decide_limit` needs only one link's samples and counts, so the ingress can call it. The query carries the victim's groups,
each sample's handshake and four rates. A member that confirms a flood on an inbound edge link builds an order for itself,
passes it through the same checks as any other, and reports the lease in its answer. The victim calls the same function on
the answer and renews or corrects the lease by ordinary orders, so there is one decision path.

## Keeping a delayed query harmless

An ordinary order carries the ingress's nonce, which dates it on the ingress's clock. A first query has none.

| Option | Outcome |
|---|---|
| The requester's timestamp | Rejected: expiry must not depend on another member's clock |
| Nonces exchanged in advance | Rejected: every pair of 1,000 members would need fresh ones all the time |
| The age of the newest bucket that matched | Chosen. The packets date the query on the ingress's own clock. The lease starts at that instant, which must be under 10 s old and after any withdrawal |

Identical packets keep matching new buckets, so such an order only creates a lease. It never renews one.

## What it leaves to the second trip

- The verified class. Its list of client networks would otherwise go to every member that is asked.
- Outbound limits and fallbacks, which need other members' answers.
- Members before 0.4.0, which ignore the field.

## Wrong guess

The query first gave each group the mean weight of its samples. With identical packets, a clean link matched the flood's
samples and limited itself. It now carries the lowest weight, and the ingress prefers its own count.

## The ingress's own time

From a query's arrival to the router's confirmation, with 3,750 samples that all match, on a host with a load average of 32. The fastest and the
median of 16 incidents:

| Step | Fastest | Median |
|---|---|---|
| Summaries, if they are too old | 0.1 ms | 0.2 ms |
| The probe's lookup | 1.9 ms | 5 ms |
| The decision | 1.5 ms | 2.1 ms |
| The probe's evidence test | 0.4 ms | 0.9 ms |
| Enforcer and router | 1.0 ms | 1.7 ms |

No step writes to a disk or waits for a timer. The second call to the probe looked like the waste, but is the smallest step, and it is what ties the evidence
to the rule's filter, so it stays. The decision sorts the SYNs to find retransmissions, now by an integer first; that gain was not measured alone.
