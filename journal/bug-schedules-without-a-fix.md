# Listed schedules that were diagnosed and not fixed

Found by the simulator. Each seed is an expected failure in `tests/simulation/failed_schedules.json`, and was shrunk and
traced through its verdicts. Other listed seeds may have further causes.

## Two ground truths with the same observations

| Seeds | The schedule | Its twin, which needs the opposite verdict |
|---|---|---|
| `degraded` 250508470 | An inbound mirror [stalls](bug-stalled-inbound-mirror-names-transit.md) for longer than the deadline for a name allows, and a member with an unprobed edge link seems to originate its transit | The inbound link falls idle, and the same traffic enters on the unprobed link |
| `floods` 200104732, 240101825, `visibility` 240200463 | The flood predates the probes, so the link's ceiling suggests clients, and the rule passes the victim's capacity | The link had that many clients, whom the flood now crowds out of the samples |
| `floods` 220106201, 240107761, 250102489, `visibility` 285, 230204979, `irregular` 300874, `degraded` 230508767 | The ceiling or the profile learned a flood before its alert | Legitimate traffic rose by as much |
| `irregular` 250807467, 250810394 | The victim's probes lack the normal UDP of a link, and a flood stays within that link's ceiling | That normal traffic moves to a probed link of the victim |
| `backlog` 210306555, 220301947, 230300124, 240302970, 250300239, 250302192, 250303186 | Only the second in which a router releases its backlog has 10 times the earlier peak | A mirror stalls while the same steady flood, which is in the band, goes on |
| `default` 220901072, `focused` 201004191, 221006673 | Only a probe that stays partitioned has samples of an ended flood | There was no flood |
| `backlog` 250312377 | A stalled router holds the whole flood while the clients of another link triple | The alert is for that rise |

## The checker differs from the documented behavior

| Seeds | Cause |
|---|---|
| `degraded` 7600014, 200504882 | Two overlapping `slow` faults leave the victim's only manager no time at all |
| `degraded` 58, 850100033 | The entry is named at once, but the alert gets 503 while the disks are full, so the simulated operator does not see it |
| `operator` 220400413 | The link's second lease awaits an approval that the schedule never gives |

## A fix may exist

| Seeds | Cause | Attempt |
|---|---|---|
| `operator` 230405928, `clients` 240001376, `backlog` 250300201, 250308568 | A class rule downstream passes an entry's clients and drops its flood, so its handshakes complete | [The test for abandoned SYNs](progress-failures.md#the-remaining-61) needs the flood to be most of the link's SYNs, and the rule to precede the victim's probe |
| `floods` 230103120 | An outbound plain rule of 10 pps starves the clients, whose retransmissions renew the rule upstream | None |
| `restart` 240706121 | A wiped probe makes normal ACKs a signature, which turns the rate test off | None |
| `degraded` 250501861 | The backlog of the victim's mirror doubles its sampled rate, which turns the rate test on for a crowd | None |
| `visibility` 250203995 | A saturated victim gives too few outcomes to show that a link's answers are hidden | None |
| `early` 230608163, `irregular` 250810593 | An unprobed entry stays `within_ceiling` behind its limited reentry | Failed: using the balance of its member's counts for a detour. In 250810593 an unobserved member link leaves no balance |
| `varied` 251113102 | An ended flood of one packet is a signature that too few buckets confirm, and turns the rate test off. It came with the signatures for copies | None |
| `varied` 231102098 | An ACK flood stays `outside_signature` for 60 s beside repeated SYNs. Probably, as it was not traced: with few handshakes and no SYN in the profile, `estimate_client_growth` is large although none completes | None |
| `varied` 152, 241106043, 241110906 | An ended flood of copies is a signature, and delays the rate test of the next flood | [The test of 1.5 s](bug-window-mean-hides-short-flood.md) shortens the delay only above 4 ceilings |
