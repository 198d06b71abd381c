# Labels against the onset rule

## Problem

Release 0.3.0 limited a link whose rate exceeded twice its rate before the flood's onset. Release 0.4.0
judges packets by handshakes and signatures, and falls back on ceilings. The replacement had to be
compared with the old rule on the same traffic.

## Method

`bifrost-bench decision --seed 5001 --count 300` generates 300 schedules of each family and plays each
three times through the lab's senders, routers and victims: without limits, with the old rule
(`bench/alternatives/onset_rule.cc`), and with the simulated daemons. Clients retransmit, so both
designs see the traffic that their own limits cause. There are no faults. The run is deterministic.

The old rule gets exact counts, each packet's true entry, the true vector and the true start of the
flood, all of which 0.3.0 had to estimate. Against that, it decides only at whole seconds, and it lacks
0.3.0's narrowing by port or length and its allowance for rerouted traffic. It is the rule, not the release.

- An *innocent* link got a rule although no flood entered there from 60 s before it until its end.
- An *entry* has 1% of the flood, 100 packets and 10 s of flood after the alert. It is missed if no rule
  ever matched its flood. Both counts include the cases in which the promises allow any verdict.
- Fractions are sums over all schedules from the alert on, so large flows weigh most. A connection also
  fails if the victim is overloaded, by a flood or by a crowd.

## Results

Each pair is for the legitimate traffic of links without a flood / with a flood.

| Family | Design | Innocent links limited | Entries missed | Flood removed | Packets dropped | Connections failed |
|---|---|---|---|---|---|---|
| clients | No limits | 0 of 454 | 317 of 317 | 0.0% | 0.0% / 0.0% | 27.2% / 42.3% |
| clients | Onset rule | 107 of 454 | 11 of 317 | 92.3% | 58.1% / 83.7% | 39.0% / 78.3% |
| clients | Labels | 11 of 454 | 7 of 317 | 88.6% | 0.8% / 9.8% | 16.9% / 32.2% |
| floods | No limits | 0 of 302 | 395 of 395 | 0.0% | 0.0% / 0.0% | 33.0% / 29.5% |
| floods | Onset rule | 25 of 302 | 60 of 395 | 83.2% | 35.7% / 59.6% | 27.5% / 52.9% |
| floods | Labels | 3 of 302 | 17 of 395 | 82.0% | 0.9% / 19.3% | 15.0% / 22.5% |
| visibility | No limits | 0 of 337 | 411 of 411 | 0.0% | 0.0% / 0.0% | 30.0% / 25.8% |
| visibility | Onset rule | 37 of 337 | 31 of 411 | 89.7% | 51.3% / 77.4% | 32.2% / 65.2% |
| visibility | Labels | 59 of 337 | 24 of 411 | 89.3% | 6.4% / 19.2% | 14.3% / 14.5% |

Labels limit 73 innocent links against 169 and miss 48 entries against 102. The larger gain is in what a
limit costs: a rule at the old baseline drops most of a crowd and most of the clients that share a link
with the flood. On flooded links the old rule made more connections fail than no limit did, in every family.

## Where labels lose

- **They remove less flood,** by 0.5 to 3.7 points. Their rules pass a ceiling or the victim's capacity,
  where the old rule passes the earlier mean.
- **They limit more innocent links in the family `visibility`,** 59 against 37, although those links lose
  an eighth as many packets. On seeds 1 to 100 of the three families, a slightly earlier build limited 23 innocent
  links. Of those schedules, 15 lose half of some clients' ACKs before the first probe, which looks like
  a flood of half the link's SYNs, and one loses a fifth. The other 7 had a verdict by ceiling, mostly beside a
  crowd, a burst or a reroute.

## A wrong measurement

The first run showed 2% of the flood removed without any limit. The routers' counts end a second
before a schedule does, and the offered count had included that second. The run without limits stays
in the benchmark as a control.
