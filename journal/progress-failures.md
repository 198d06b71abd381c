# Missed deadlines, gaps and late releases

## Problem

Of the simulated schedules known to break a check, 205 missed a deadline, 62 released a limit late and 9 lost one during
a flood. They were sorted by cause with a log line per round and per kept lease. Any change reorders a schedule's events,
and other changes to labels and paths were made at the same time, so the counts below are not each change's gain alone.

## Causes

| Broken invariant | Failure | Correction | Listed failures |
|---|---|---|---|
| Every retained interval of unexplained flood is traced while its entry can answer | The history was one cursor that ran backward from the alert. A flood that ended during an outage was never named | `HistoryQueue` holds the intervals to trace. A start, a takeover, a gap in the measurements and a member's recovery add to it | Deadlines: 205 to 129 |
| A count keeps a limit only if clients cannot explain it | The threshold was twice the clients that passed, but a plain rule drops clients and makes them send each SYN three times. One link had 59 pps of clients' SYNs against a threshold of 5 | The threshold is at least 4 times the link's normal peak once the count has halved | Releases: 58 to 9 |
| The victim samples every way to the destination | A stalled mirror kept its peak for 60 s. An entry under a fifth of the traffic that left on an unprobed link was never sampled | The current rate decides, and the directions take turns if their packet counts differ by 1% | `degraded`: 16 to 7 |
| The same | Inbound probes that miss or limit traffic offset that difference | With an unprobed customer link, a difference of either sign counts | `irregular`: 18 to 9 |
| A running probe samples its own prefixes | It learned them only from a manager | It stores them. The history also reads the inbound probes for the time before an outbound one failed | `default` and `focused`: 30 to 12 |
| A lease is judged by all that its rule drops | A new signature took its packets from the plain rule's count, and uploads raised a 21 pps flood's threshold to 34 | Every group without a rule of its own counts, and uploads do not replace the counts' judgement | Gaps: 7 to 2 |
| A sample dates its flood | A resumed probe stamped a backlog up to 40 s late, which restarted the hold | The earliest possible time counts | 2 releases |
| A profile is replaced only by a better one | A wiped probe's empty profile replaced the one with the signature | Profiles rank by being known, complete and older than 5 s | 2 deadlines |
| A plain rule passes enough to show its clients | Clients that moved behind a rule of 1 pps kept it with their own count | It passes 10 pps once its count has halved | 1 release |
| A guess is no observation | Without counts the flood was assumed to last, and each such gap justified the next | A gap under 20 s implies nothing | Releases in `degraded`: 3 to 0 |

## Rejected

- A hold of 60 s instead of 65 s would hide only the releases that were a few seconds late. Others never ended.
- The ceiling alone as the threshold: it can have learned the flood (1,866 pps on a link with 58 pps of clients).
- Sampling every destination until a manager connects would cover a wiped disk too, but keeps other networks' headers.

With all changes to release 0.4.0, the 276 schedules have 43 missed deadlines, 3 gaps and 1 late release.

## The remaining 61

A later list had 59 missed deadlines and 2 late releases. They were sorted with the debug log of each round's groups and verdicts, which
was added for this. The last column has the listed seeds that pass with that correction, at their one timing.

| Broken invariant | Failure | Correction | Seeds |
|---|---|---|---|
| A lease that the ingress confirmed names its link | The query ordered a limit, the driver was cut off before the answer, and the lease expired before it returned. The limit had left 1 to 5 samples a second | Members report the leases that expired in the last 60 s. The link's count must still show the flood, or L2 would forbid the name | `default` 240907802, 250900037, `focused` 251012281, `degraded` 230501526 |
| A state that blocks observations cannot wait for one | A replica that had reached no node suspended its driver, and refused each retry until that driver reached a node | A suspended driver without contact polls its probes | `focused` 221000452 |
| A rule does not choose the evidence for another link | A class rule downstream passed an entry's clients, so its handshakes completed at 8 times its ceiling | A dropped client retransmits. If most SYNs neither arrive nor repeat, the link gets the rate test | `clients` 250000035, `degraded` 230505516 |
| The victim samples every way to the destination | The history had one direction, and the turns needed unequal counts | Both directions; turns whenever two unprobed links can cancel | `focused` 201004677, `irregular` 200807981 |
| The history is judged like the present | Hidden answers needed 2 s between rounds, and an interval has one round | The time between its samples counts | `floods` 250103797 |
| Only SYNs explain a rise of ACKs | A partial view exempted ACKs even without SYNs | It exempts them only while SYNs arrive | `early` 200603950 |
| A round shows the clients that pass a limit | 512 samples had under 16 of a link's 13 pps, so the clients' count renewed the rule | The next round is large | `floods` 230107145 |
| A new limit is checked | The next round came 5 s after a name, and a rule that awaited its handshakes passed a ceiling until then | One round follows after a third of that interval | `irregular` 200800088, `varied` 241106043 |
| The margin of 20% failed handshakes assumes a fair sample | Behind another incident's class rule 14% failed, at 3 to 12 ceilings | There, over 10% suffice above the ceiling | `overrides` 850100033, 850100307 |

An earlier attempt at the third row named a link above 4 times its clients with 3 failed handshakes. It fixed 2 of 6 seeds, and would have
named a crowd that needs no retransmission. The present test subtracts what reaches the victim, twice, because an earlier rule may hide first SYNs.

The early round shifted a unit test's flood against the rounds, and exposed a fault in aggregates: the window's earlier clients were a quarter of the samples, so no 7 hosts
seemed to carry the flood and the prefix was limited. The hosts are now found in the samples of the link's highest second.

Six seeds miss a small entry whose flood the profile and its link's ceiling have learned. Letting a signature with only provisional matches condemn
every link should name them, but was not played: it would also cut a service that is under 10 minutes old to 1 pps on its own link, once a flood copies it elsewhere.
The exception is a signature of the victim's own prefix on another member's link, where such a service is unlikely. That names `backlog` 556031 and `visibility` 230204979.

Each remaining seed has its cause in `tests/simulation/failed_schedules.json`.
