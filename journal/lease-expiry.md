# Lease expiry that delays cannot extend

## Problem

A rule must end within 120 s of its last renewal, whichever process dies or freezes. A TTL on the
rule handles death. It does not handle delay: an order crosses the requester, relays, the ingress
manager, the enforcer and a socket, any of which can hold it for minutes and then deliver it. If each
hop says "60 s from now", a resumed process installs a limit for a flood that ended long ago.

So every hop needs an absolute instant, on a clock that the receiver trusts. There are two places
where the clock changes owner.

## Requester to enforcer

| Option | Assessment |
|---|---|
| Wall-clock expiry in the order | Rejected: a clock step at either member changes leases |
| Sequence numbers per lease | Stops replays but not a first delivery that is late; needs durable state shared by two requester replicas |
| The enforcer pushes a fresh nonce to its managers every 2 s | The first plan. With two managers that is 1,000 messages/s for 1,000 idle enforcers (computed, not built), and a lease could not be ordered again until the push after its withdrawal |
| The enforcer shares a MAC key, and managers create nonces from their measured clock offset | Chosen |

The enforcer already trusts its managers, so giving them the key gives up nothing. They subtract the
offset's error, so a nonce is never in the enforcer's future. In the simulated-time test an idle hour
has 0 lease messages and a new limit takes 3. Twenty idle enforcers with two managers each used
0.025% of a core each over 60 s, transport heartbeats included, with one thread and a median PSS of
1.9 MiB.

The lifetime starts at the nonce's time. The cost is that a lease is shorter than asked by the
nonce's age: first orders arrived with 59.9 s left, and renewals with about 59 s.

A withdrawal can be replayed as well, and a tombstone does not stop that. It would end a lease that
had been ordered again under the same id. So a withdrawal needs a nonce at least as new as the one
that created the lease. Comparing with the last renewal instead would reject honest withdrawals
whenever two replicas drive an incident.

## Enforcer to router

The socket protocol puts the router's monotonic clock in every reply, and each rule carries a
deadline on that clock. A reply that was delayed gives an estimate that is too early, which is safe
but shortens rules, so the enforcer keeps the best lower bound so far and lets it decay by 0.1% for
drift. Closing the connection after a timeout would not have been enough: a frozen router still
reads what is in its receive buffer. nftables has no such clock; see [nftables.md](nftables.md).

## Shared rules

The obvious merge of two leases is the lowest rate with the latest expiry. It breaks the bound. Take
a strict lease renewed at 0 s and a loose one at 115 s, both for 116 s, and then kill the enforcer:
the strict rate stays until 231 s. Using the strict lease's expiry instead leaves a gap when the
loose one takes over. The rule therefore expires 2 s after the lease that sets its rate, or with the
last lease if that is earlier, and the lifetime clamp reserves those 2 s. A property test checks the
bound for each rate, not only for each rule.

## Renewals across an enforcer's restart

A victim that receives nothing renews with an old nonce and its age. A restart replaces the enforcer's key, so in the lab its rule expired 60 s after
the last renewal before the restart.

| Option | Verdict |
|---|---|
| The enforcer stores its key | A restart would no longer invalidate earlier orders, although it loses the tombstones. A reboot also resets the clock |
| **The managers keep the replaced keys and their clock offsets** | Chosen. They convert the order's instant to the new clock, rounded down |

The converted instant must follow the restart, be under 10 s old and belong to a live lease, so no order is valid that was not before. A suspension of the
manager's host discards the keys. A manager that starts after the enforcer's restart lacks them.

## Result

One lab runs 3 requesters against 9 ingress members, which gives all 27 combinations of running,
killed and frozen for the requester, the ingress managers and the enforcer. In three runs the 26
rules with a fault ended and the healthy one stayed. The two runs whose full range was recorded gave
58.9 to 59.4 s after the last renewal.
