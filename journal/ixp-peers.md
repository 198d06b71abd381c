# Naming and limiting one peer of an IXP port

## Problem

A limit on a shared port applied to every peer. In a tester's (a model's) run on Linux routers, 74 of 119 UDP requests of an innocent peer failed,
and the report named only the port. A flood can copy every IP and transport header of that peer's clients, so no signature helps.

## Where the peer is decided

| Option | Assessment |
|---|---|
| The MAC address in the digest input | Every hop rewrites it, so the victim's samples would match nowhere |
| Each peer as a link of its own, with digests, ceilings and verdicts | Exact, and handshakes would judge each peer. But an exchange has up to about 1,000 peers, which multiplies a probe's filters and each answer |
| The address as a condition of the requester's filter | Every member would learn addresses, and each move of a flood would need a round, a new evidence test and a new lease |
| The hosting member narrows the port's rule | **Chosen.** Orders, lease identifiers and the planner stay as they are, and a requester of any release gets the narrow rule |

The addresses are an attribute of a rule and not part of its match, so a change keeps the token bucket, the drop counter and the lease.
A status reports what the enforcer holds. One that ignores the addresses therefore reports the whole port, and never a peer that it does not limit.

The rule lists the flooding peers and not the spared ones. A list of spared peers would limit a moving flood at once, but it needs every
peer that has ever sent, and it drops a rare one.

## Which peers

The first answer comes from a sample, because a rule that covered the port for the first second would cost an innocent peer 5% of a
20 s test. The evidence test's response carries the rates, so this adds no round trip.

| Attempt | Result |
|---|---|
| The largest peers, until the rest fits the rate | Selects a busy innocent peer before several small floods. It remains as the case without normal rates |
| Normal rates from every interval within the ceiling | The interval in which a flood of 2,000 pps began raised a normal rate of 100 pps to 171. An interval now counts only if the next one is normal too |
| The rates of a SYN rule's classes as the allowance | The retransmitted class had the victim's capacity, 2,743 pps, so two floods fitted it and the rule covered the whole port. Only the rule's own rate counts |
| The lease's whole rate for the selected peers | The port would pass that rate plus the spared traffic, which exceeds a capacity. The spared traffic is subtracted |

XDP drops before a probe on the router counts, so a limited peer looks normal. Its count is scaled by the rule's drops; otherwise two
flooding peers would take turns in the rule.

The victim's estimate of the legitimate loss is for the whole port. It showed 73% and a warning while the innocent peers lost nothing, so a
lease with peers now has no estimate.

## The order in a query

A port got no limit from the query, because only the requester's matches show whether another member sent the samples. The port's own
table of peers answers the same question if every flooding address belongs to a non-member, so that case is now limited at once. An address without an
ASN may be a member's new router, and still waits. The probe names the peers of its largest flood only, so a query places at most that one limit.

## Measurements

On Linux routers in namespaces, a non-member sent 3,000 pps that copied another network's headers. One run each, on a shared host.

| Enforcer | Lease | An innocent peer's answered requests |
|---|---|---|
| 3ceab89, nftables | `covers_whole_port` | 71 of 500 |
| This one, nftables | The flooding peer, 0.16 s after the alert | 500 of 500 |

The parser and `PeerRecorder` alone, in ns per packet on one core of a shared host, with 500 peers of which 8 flood. The ranges are of six runs.

| Traffic | Other links | IXP port | With a watch, one match per packet | With a watch, one match per run |
|---|---|---|---|---|
| 1% flood | 2.8–3.4 | 5.8–6.5 | 8.9–10.0 | 9.1–9.4 |
| 90% flood | 2.9–3.2 | 6.1–6.6 | 37.5–39.7 | **20.3–22.4** |

The remaining cost was not profiled. Other links pay one branch per batch.
