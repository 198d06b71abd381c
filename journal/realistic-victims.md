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

## Cases that missed a goal

With the strict policy, 11 of seeds 1001 to 1200 missed a goal at a tenth of the rates. [verdict-gate.md](verdict-gate.md) has the changes and their figures.

| Seeds | Result | Cause |
|---|---|---|
| 1049, 1067, 1195 | Rules on a crowd | The strict policy's rate test, and for 1067 a budget that ignored the growth of all links |
| 1126, 1140 | A SYN rule on an innocent link behind a tap | The full link lost about 40% of every link's ACKs, and one link passed the test by chance. Failures that the links share now wait until 4 s after the flood's limit |
| 1090, 1120, 1174 | Saturated despite capacities | The rules passed too much |
| 1147 | Saturated beside a SYN flood | The gate now limits a surplus that the victim ignores |
| 1137 | The same, with an asymmetric route | Still missed: nothing tells it from a crowd. Its rule is proposed |
| 1200 | Half of an ACK flood passed | Its empty segments equal the clients' ACKs, so their rule passed the link's capacity |

Seed 1200 is a trade-off. Passing the capacity lost no client, but kept a game's link 90% full to spare 0.2% of its packets. A link's capacity now raises
no rule for a vector under 1% of the normal packets. That removes 99.6% of the flood. A run without capacities, which has the same rules, dropped 148 of the
403 ACKs of the victim's TCP clients. **The benchmark does not count those**: it takes a connection for complete once its SYN is answered.

`cgnat-random-udp` is not separable: a fifth of the victim's UDP is calls with the flood's ports and lengths. Removing more of it drops more of them. With
capacities the rules removed 52.2% and lost 1.7% of the clients' packets; without, 85.6% and 3.1%. Neither run was saturated.

The tests replay the five named cases at a fiftieth of the rates. At that scale, the daemons of commit 3ceab89 miss a goal in each of them.

## Unseen seeds

Seeds 5001 to 5200 missed a goal in 4 cases at commit da016506, and 6001 to 6200 in 7 at 923a3717. After the first six changes below, 6201 to 6400 missed one in 5.
Each row is one run at a tenth of the rates. The changes were measured together, but each seed has only its own cause.

| Seeds | Result | Cause | Change | After |
|---|---|---|---|---|
| 5099, 6040 | Rules on a crowd | The victim's ceiling has a larger sampling error than its links' have. In 5099 the difference of 5.6% passed for a link that had not risen | The peaks may differ by a fifth | No rule |
| 5133 | Clients lose 27.4%, against 26.0% | A SYN flood took its part of `capacity_pps`, although its rules passed 45 pps | A vector gets what the others leave | 22.5% |
| 5134 | 2.4%, against none | A game ignores packets outside its sessions, which passed for saturation and halved the budget | Only a service with one answer per request lowers the budget | 0% |
| 6164 | 7.8%, against 2.3% | One link grew 8 times, while the whole load was a quarter above the crowd | The crowd's budget applies to all links | No rule |
| 6037 | A SYN rule on an innocent link | A flood without a signature filled the link and dropped its ACKs | Any other flood explains shared failures | No such rule |
| 6154 | 96.0% of a flood removed | A length was preferred to the ports that cover the whole flood, because it kept 97% of the samples | It must keep 99% | 99.5% |
| 6046, 6242, 6326 | Rules on a crowd | In 6046 the SYN-ACKs of its new connections rose 4 times, and the rest 1.9 times. The other two were not traced | A rare vector follows the main one, and shares its budget | No rule |
| 6207 | Saturated for 85% of the time | A small entry stayed under 8 times the signature's normal rate at the whole destination | That rate is at most the link's earlier peak | Goals met |

The earlier guess for 5099, that the links' growth was not measured, was wrong. For 6046, the main vector's growth alone was not enough. Giving rare vectors the
budget of all vectors without a crowd made their rules count as harmful under the strict policy, so it needs a crowd.

| Seeds | Still missed | Why |
|---|---|---|
| 5045, 6244, 6256 | Clients lose 2.8% to 7.8%, against at most 2.9% | No capacity is set, and the victim could have served most of an inseparable flood above its budget. Behind a tap, a victim with a smaller link gives the same inbound packets, and needs the rule |
| 6078, 6184 | Saturated | A copying flood under 8 times the peak, beside a signature, with an asymmetric route and no capacity. L2 (c) protects a crowd with those packets |

Seeds 7001 to 7200 then ran once, and one missed a goal. In 7083, an ACK flood of 1.1 times the normal rate on an asymmetric route got a rule, although the victim
could have served it: its clients lost 15.6%. It has no capacity either, and was not traced. The earlier seeds that had passed were not played again.
