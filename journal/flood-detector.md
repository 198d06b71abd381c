# The detector's defaults

## Problem

An alert leads to limits in other networks without a person looking, and the evidence test does not
help against a false alert: legitimate packets match truly. A detector that is on by default must
therefore not fire on ordinary events, in networks of any size.

## Options

These were decided on synthetic cases (`tests/unit/probe/flood_detector_test.cc`). I had no production
traffic, so the figures 100,000 packets/s and 5 times are judgment, not measurement.

| Option | Fires wrongly on, or misses | Decision |
|---|---|---|
| A fixed threshold | A large site that is always above it | Also require 5 times an earlier rate |
| Compare with the rate just before | Misses a slow ramp | Take the lowest of 2 s, 1 minute and 10 minutes ago, and keep it while the flood lasts |
| All vectors | A backup or a QUIC download starting | `tcp_ack`, `udp` and `any` need a threshold of their own |
| Both directions | A routing change that moves traffic onto a border link | Outbound only, where the victim's total is visible; `include_inbound` is for victims without a probe |
| Per host only | Misses a flood spread over a prefix | Hosts, then the remainder per /24 or /48, then per own prefix |
| Per prefix only | Limits the victim's neighbors | The same, and a part with 80% of the rate is named instead of the whole |
| One measurement | A single burst | 2 s |

A flash crowd that multiplies a host's SYN rate by five and passes 100,000 a second is still
indistinguishable from a flood by rates alone. Such a host needs its own threshold.

## Labels instead of an earlier rate

The rules above missed every UDP reflection flood but DNS, fired on crowds, and took 1.8 to 3 s. The earlier rate
is now the peak behind the ceiling, and the packets decide where they can.

| Option | Outcome |
|---|---|
| Any signature for `udp` | Rejected: a transfer has constant ports and lengths too |
| Many sources for `udp` | Rejected: so has a crowd of QUIC or game clients |
| Many sources on one source port that the profile lacks | Chosen. A flood with random source ports still needs a threshold that names `udp` |
| Half of the handshakes incomplete, at once | Rejected: after 250 ms, a distant crowd looks like that. Half counts after 2 s, and 90% at once |
| No alert while most handshakes complete | Rejected: a flood on a closed port has no handshakes, and the clients' hid it. A signature without answers now alerts |
| A check every 25 ms | Rejected: wakeups are most of an idle probe's cost. The recorder wakes the detector when a slice has twice its usual packets |

Five public captures (L.F. Haaijer, DDoS Packet Capture Collection, 2022), replayed in simulated time at 45,000
packets/s against a threshold of 1,000, beside 200 packets/s of clients:

| Capture | First alert |
|---|---|
| ISAKMP reflection | 0.13 s |
| SNMP reflection | 0.14 s |
| SYN-ACK reflection | 0.14 s; 2.5 s before the labels were given the ceilings |
| Spoofed SYNs | 0.28 s |
| DNS reflection | 2.2 s. Its 1,500 packets have 20 sources, and one sends two thirds |

A flood of 45 Mpps on one capture thread takes 0.55 s, because 32 outcomes take that long to sample.

## Replies without requests

Reflection from a few large resolvers has too few sources for a signature, and waited 2 s.

| Option | Outcome |
|---|---|
| Require fewer sources | Rejected: a host's own burst of queries to one resolver would alert |
| Compare DNS responses and SYN-ACKs with the requests in the other direction | Chosen |

A second's replies must exceed three times an upper bound of the whole link's requests in 3 s. The destination's own
SYN-ACKs must cross this link, and the other direction must have no gap. One new false alert is possible: a burst of under
2 s, above the threshold and five times the peak, at a host whose SYN-ACKs use this link while its requests use another.

## From the first packet to the rule

`bifrost-bench clients --detector-threshold-pps N` polls the ingress for its first active lease. Floods of 20,000 packets/s,
synthetic SYNs and the five captures, on a loaded machine. The members share a host, so add a real path's one-way delay.

| Wake-up rule | 10 times the threshold | 4 times | 2 times |
|---|---|---|---|
| Half a second's threshold in one tick; frequent checks for 0.25 s | 0.24 to 0.47 s (52 runs) | | 0.55 to 0.99 s, median 0.80 |
| Frequent checks for 0.9 s | 0.22 to 0.39 s | 0.35 to 0.71 s | 0.68 to 0.88 s, median 0.81 |
| Also an eighth of a second's threshold | 0.24 to 0.41 s | 0.34 to 0.56 s | 0.58 to 0.88 s, median 0.65 |

The other cells have 9 runs. The DNS capture takes 0.24 to 0.27 s. The threshold applies to a whole second, which a flood at
twice the threshold needs 0.5 s to fill. A shorter window would meet 0.5 s there, but would alert on shorter bursts.

## Volumetric UDP

UDP with random ports filled a link without an alert, because `udp` was checked only for reflection. These options were decided
by reasoning and on unit tests, without production traffic.

| Option | Outcome |
|---|---|
| Check `udp` like the other vectors, in packets | Rejected: 100,000 packets/s of a game or of one transfer are ordinary, and large datagrams can fill the link of a victim with small packets while the packet rate only doubles |
| Count the sampled packets whose flow does not repeat | Rejected: 1,024 samples of 20,000 equal players are 95% distinct, as forged ones are |
| 16 or more sources in the sample | Rejected: one transfer beside a few small clients has them |
| Bits without the 15 largest sources, against a threshold in bits and five times the normal peak in packets or bits | Chosen |

Ceilings count packets, so the normal peak in bits is that peak times the profile's mean frame size. The default threshold follows
`threshold_pps`, so that an operator who raised that gets no new alerts below it except for frames above 1,250 bytes. Small datagrams
below 1 Gbit/s, such as 800,000 DNS queries a second, still need a threshold that names `udp`.
