# Listed schedules that were diagnosed and not fixed

Found by the simulator. Each seed is an expected failure in `tests/simulation/failed_schedules.json`, and was shrunk and
traced through its verdicts. Other listed seeds may have further causes.

## Two ground truths with the same observations

| Seeds | The schedule | Its twin, which needs the opposite verdict |
|---|---|---|
| `backlog` 250313110, 771300016, 771300411, `degraded` 250501952, 250508470, 771300192, 771300535 | An inbound mirror stalls without a sign, and a member with an unprobed edge link seems to originate its transit | The inbound link falls idle, and the same traffic enters on the unprobed link |
| `floods` 200104732, 240101825, `visibility` 240200463 | The flood predates the probes, so the link's ceiling suggests clients, and the rule passes the victim's capacity | The link had that many clients, whom the flood now crowds out of the samples |
| `floods` 220106201, 240107761, 250102489, `visibility` 285, 230204979, `irregular` 300874, `degraded` 230508767 | The ceiling or the profile learned a flood before its alert | Legitimate traffic rose by as much |
| `irregular` 250807467, 250810394 | The victim's probes lack the normal UDP of a link, and a flood stays within that link's ceiling | That normal traffic moves to a probed link of the victim |
| `default` 220901072, `focused` 201004191, 221006673 | Only a probe that stays partitioned has samples of an ended flood | There was no flood |

## The checker differs from the documented behavior

| Seeds | Cause |
|---|---|
| `floods` 240101999; probably `clients` 230006913, 230010002, 250004600, `visibility` 250205831 | A crowd starts in the fifth second of traffic, which is the sixth of the simulated probe |

## A fix may exist

| Seeds | Cause | Attempt |
|---|---|---|
| `degraded` 220502992 | After a takeover, the peak of a plain rule's count includes a paused signature flood. It is added to a crowd, which then gets the rate test | Failed: tracing the history's peak first, and taking the signature from the history's groups |
| `visibility` 250209268 | Link samples judge rerouted clients by their rate before the victim's next round shows that answers have become visible | None. Waiting for that round would delay hidden entries beyond their deadline |
| `operator` 230405928, `clients` 240001376, 250000035, `backlog` 250300201, 250308568, `degraded` 230505516 | A class rule downstream passes an entry's clients and drops its flood, so its handshakes complete | None. Only the retransmissions among link samples tell it from a crowd |
| `varied` 241104732, 201102362 | A short flood is averaged over a whole step of the history, and stays below 4 ceilings | None. A shorter mean would take a stalled router's burst for a flood |
| `floods` 30 | A saturated victim leaves a small link's clients unanswered, and their retransmissions exceed its ceiling. It fails 1 of 6 timings, and none before the fixes for saturated victims | None |
| `default` 218 | Not traced. It fails 1 of 6 timings, and none at 0bf4121 | None |
| `degraded` 210508181 | About a third of the handshakes fail, in too few samples for 3 standard deviations | None |
| `degraded` 7600014, 200504882, 220506321, 220507698, 250503581 | A manager that runs 5 to 50 ms in 900 misses its timeouts | None |
| `degraded` 250501861 | The backlog of the victim's mirror doubles its sampled rate, which turns the rate test on for a crowd | None |
| `visibility` 250203995 | A saturated victim gives too few outcomes to show that a link's answers are hidden | None |
| `early` 230608163, `irregular` 250810593 | An unprobed entry stays `within_ceiling` behind its limited reentry | None |
| `varied` 251113102 | An ended flood of one packet is a signature that too few buckets confirm, and turns the rate test off. It came with the signatures for copies | None |
| `varied` 231102098 | An ACK flood stays `outside_signature` for 60 s beside repeated SYNs. Probably, as it was not traced: with few handshakes and no SYN in the profile, `estimate_client_growth` is large although none completes | None |
