# Limits that harmed clients

## Problem

Clients must never be worse off with limits than without. That had been measured on nftables and XDP only, with floods of
constant rate. The simulation had 21 schedules in which a limit dropped clients that a signature or class could have spared.

## Routers for FlowSpec and the socket protocol

BIRD and FRR decode flow routes but enforce no rate, so [the benchmark](clients-benchmark.md) has a router of its own. It
decodes the BGP updates without the enforcer's encoder, orders the routes as RFC 8955 does, and installs them on all
interfaces with nftables. Its socket routers have all features or none. The first version called libnftables, which uses
`select()` and aborted the benchmark at descriptor 1,024. It now runs `nft`.

## The answer rate is not the capacity

A plain rule and the retransmitted class pass the victim's capacity, taken as its highest answer rate. For a victim that
answers everything, that is only the flood's rate so far. New cells raise a repeating flood from 3,000 to 20,000 pps
3 s after the alert. One IPv4 run each, in percent of all clients:

| Victim | Back ends | Without limits | Answer rate | 8 times that until saturation |
|---|---|---|---|---|
| Cookies | nftables, XDP, full socket | 100 | 58 to 63 | 100 |
| Cookies | Basic socket | 100 | 54 | 100 |
| 5,000 SYNs/s | FlowSpec | 56 to 57 | 41 | 56 |
| 5,000 SYNs/s | Basic socket | 56 | 50 | 66 |

Two options were rejected without a run. Always passing twice the answer rate needs no state, but keeps a finite victim
overloaded. Taking saturation from the last 60 s alone would reopen a working limit every minute. So the driver remembers
that it has seen saturation; a new driver learns it again at the cost of a few seconds of overload.

This also settles native XDP, where the probe counts only what passes and the class sank to that rate. That was harmless
at a constant rate and harmful under growth. After 150 s the class is now 84,000 pps with cookies and 5,076 pps for the
finite victim, and 100% and 73% of the clients connect.

The first estimate after saturation can be a quarter too low, because no whole second has been saturated yet. A rate used to
be sent early only if it changed by 30%, which left FlowSpec's clients at 49% against 54%. A high rate is now raised for 2%.
The shortfall still lasts until the next round, up to 5 s with two members.

## Public captures

| Finding | Change | Flood removed |
|---|---|---|
| Each of three rules passed the policy's lowest rate of 100 pps | A link's rules for one destination share it | SYN-ACK: 96.6 to 97.4% |
| FlowSpec's byte rates assumed packets of 1,500 bytes | A rule that matches no normal packet states the flood's mean length | SNMP: 82.0 to 97.6%. DNS: 89.8 to 98.9%. SYN-ACK: 95.4 to 97.3% |

A lower default rate would have helped as much, but the passed rate would still grow with the number of vectors. A plain
rule keeps the largest size: with the flood's, it would pass less than the link's earlier peak.

A socket router without `length_range` cannot match the DNS flood's signature. Its plain rule dropped 52% of the ordinary
DNS packets. That is left as a miss. So is a late alert: after 14 s without one, the capture's large responses get no
signature, and 96.8% is removed. The likely cause is that the unalerted flood has raised the ceiling by then.

A run of all 185 cells at a load average over 100 could not hold the flood's rate, which fell as low as 6,700 pps. Its
comparisons for finite victims were useless (57 to 97% without limits, and two cells worse with them, as were four of six
long ones beside it). The cells with copied SYNs and a finite victim were repeated with fewer jobs.

## The simulation's violations

| Cause | Change |
|---|---|
| A watched second is not compared with the ceiling, and is learned 5 s later. When a watch ended during a flood, the profile learned 5 s of it, and no signature was found again | The second remembers that it was watched |
| A restarted enforcer reported no features until it reached its router, so requesters added plain rules | Managers keep the last features, and assume all if they know none |
| A flood from one source must exceed the ceiling to have a signature, which its plain limit prevented | The limit's drops count |
| A plain rule held the only rule that its signature needed | It is withdrawn |
| Uploaded samples without a profile gave plain rules, even for sources in the member's own prefixes | Those sources get a rate test and a rule of their own, at the ceiling |
| A link without samples or handshakes lost its retransmitted class | The class stays, and passes at least the ceiling |

Large schedule 43001 on running daemons was the fifth cause followed by the fourth. It depends on timing: one replay
passed before the changes, and three after them.

## A loss that was none

`bifrost-bench incident` reported that 0 to 1.7% of the legitimate traffic failed. In a run that reported 0.43%, the
routers had dropped 0 of 20,894 legitimate packets. The figure was offered minus delivered packets over about 2 s, so it
counted those in flight at the end. It now counts the routers' drops.
