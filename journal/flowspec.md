# The FlowSpec back end

## Problem

A flow route stays until it is withdrawn or its session ends. Injecting routes through a separate BGP
daemon leaves them in place when the enforcer dies, so the enforcer has to own the session. The
speaker needs only OPEN, KEEPALIVE, NOTIFICATION and outgoing UPDATE.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Packet or byte rate by default | Bytes | The packet action is newer. BGP confirms nothing, so a router that ignores it would leave the flood unlimited with no sign |
| Packet size when the filter has none | 1,500 bytes; 60 or 80 for SYN and RST | A guess that is too small cuts below the member's lowest rate. One that is too large only limits less |
| Route reflectors | At first `NO_ADVERTISE` | A second session has its own hold time and perhaps graceful restart. [route-reflectors](route-reflectors.md) now accounts for them |
| Two links on one router | Sum their rates | A rule cannot match an interface, and the lowest rate would make both links share one link's allowance |
| `dns_response` and `udp` from port 53 | One rule | They encode to the same NLRI, so withdrawing one would remove the other |
| A router that stops reading | Close after the hold time | Its keepalives would keep the session up while withdrawals wait in our queue |

The fragment vector needs two bits. "Is a fragment" covers only later fragments, so the rule matches
that bit or "first fragment".

## Patterns and verified sources

| Question | Choice | Reason |
|---|---|---|
| Excluded sources | A route without an action | The complement of 16 /24s takes up to 384 prefixes, each with a fraction of the rate |
| Rate of each source prefix | An equal share | A signature matches almost no client, and the full rate on 16 routes would pass 16 times the order |
| Rate of each verified network | The class's rate over its rank, rounded down to a power of two | An equal share of 5,000 pps over 200 routes is 25 pps, which starves a network with a third of the clients. Rank r carries at most 1/r. The price is that a flood from exactly those networks passes 7.6 times the rate |
| Budget | Required routes count against `max_rules`; verified ones take what remains | A client list must never keep out a limit |
| Two rules that need one route | One table keyed by the encoded route; the lowest rate wins | Withdrawing either would otherwise remove both |

These are arguments, not measurements: no router here enforces FlowSpec.

## Sessions

A default hold time of 30 s would satisfy a router's minimum of 20 s, but would triple the time for
which a frozen enforcer's rules last everywhere. The speaker offers 9 s, and 30 s to a router that
refuses it; leases are clamped for 30 s.

Parsing the extended OPEN of RFC 9072 was not enough. With `extended-optional-parameters`, FRR 8.4
consumes the marker octet whether or not it is there, and rejects an ordinary OPEN. The speaker now
uses the encoding that the router used in the previous attempt.

## How it was checked

The full texts of RFC 8955 and 8956 were not available here. The encoding was compared with BIRD
2.0.12's source (`flow_validate`, the fragment values in `flowspec.Y`, `bgp_rx_open`), and then with
BIRD itself: an internal and an external session, with a four-octet ASN, decode 9 vectors in both
families to the expected components and rates. BIRD enforces nothing, so no forwarding router has
confirmed the semantics, in particular that the IPv6 packet length includes the fixed header.

BIRD offered graceful restart and long-lived graceful restart in these runs. With a hold time of 9 s:

| Fault | Rules gone after (3 runs) | Announced again after recovery |
|---|---|---|
| SIGKILL | 0.11, 0.11, 0.15 s (polled every 0.1 s) | 1.06, 1.20, 1.54 s |
| SIGSTOP | 7.70, 8.50, 8.29 s | 1.06, 1.13, 1.12 s |

These runs precede graceful restart. The texts of both RFCs have since been read; see [filter-language](filter-language.md#what-a-back-end-cannot-do).

## Fragments

The fragment component was one term with two bits and no match bit, which is valid. Public bug reports show a decoder that kept one bit of such a
term (osrg/gobgp issue 716) and a router that needs the match bit (issue 1361). Each bit is now a term of its own, with the match bit. A route per
bit would also suit a router that knows only `is-fragment`, but it would split the rate. Only BIRD and FRR were tested.
