# Realistic victims

## Problem

At production rates, tracing was right but some limits were harmful or useless. The lab could not show that: its legitimate traffic
was independent packets, only SYNs were answered, and no link was ever full.

## The model

| Question | Chosen | Rejected |
|---|---|---|
| Where the model lives | In `Forwarder`, so the lab and the simulator play the same packets | A fluid model: it is cheaper, but has no samples, handshakes or digests, which are what the planner gets wrong |
| Sessions | Slots with Zipf rates. A session sends until its successor is established | Congestion control: the offered load would depend on the limits, and runs with and without them could not be compared |
| Flows that the victim begins | The source sends an invisible trigger to the last router, which emits the request | State shared between the routers, which are separate processes |
| A full link | Sheds a uniform sample, before or after its probe | Only after: a tap then sees at most the capacity, and lost ACKs look like forged SYNs (seed 1126) |
| Losses without limits | The same traffic through forwarders without rules | A formula, which would repeat the model and miss retransmissions |

These were decided by reasoning; only the chosen options were built.

## Cost and scale

A case takes about 45 CPU seconds at full rates. The profile is flat (no function above 6%), so I did not optimize it. A tenth of the
rates gives similar results. With the decisions of commit 3ceab89, on seeds 1001 to 1064:

| Rates | Flood removed | Legitimate packets lost | Innocent links | Cases that miss a goal |
|---|---|---|---|---|
| Full | 94.0% | 4.3% | 13 | 9 |
| A tenth | 94.1% | 4.1% | 9 | 11 |

Real daemons at full rates agree with simulated time on `vpn-random-ports`: commit 3ceab89 removed 86.2% and dropped 35.6% of the
clients' packets, against 85.7% and 35.4%.

My first versions of two named cases did not fail. The DNS flood has to enter on five of the six links, and the copied SYNs have to be
retransmitted.

One run of three simulation threads with the decisions of 3ceab89 crashed in a `std::map` erase after 61 cases, and seed 1012 had not
finished in it. The unfinished seeds pass alone, and two later runs of 200 cases at a tenth of the rates did not crash. The cause is unknown.

## Cases that miss a goal

Seeds 1001 to 1200 at a tenth of the rates, with the strict policy. The first run on these seeds guided fixes, so they are no longer unseen.

| Seeds | Result | Cause |
|---|---|---|
| 1067 | A game's crowd of 3.7 times loses 43% | No capacity is set and no answer is visible, so it equals a copying flood |
| 1049, 1195 | Rules on links of a crowd within the capacity, which drop under 0.1% | Probably the strict policy's rate test; 1049 passes with the gate at a twentieth of the rates |
| 1126, 1140 | A rule on an innocent link behind a tap | In 1126 a SYN rule, probably because the full link lost the clients' ACKs before the probe. 1140 is not diagnosed |
| 1137, 1147 | The UDP service stays saturated | A copying flood beside another one stays below eight times the peak, and no capacity is set |
| 1090, 1120, 1174 | The victim stays saturated although capacities are set | Rules for a copying flood pass too much. In 1090 they keep the rates of the first seconds |
| 1200 | Half of an ACK flood passes, without harm | Its empty segments get a plain rule with a share of the link's capacity |
