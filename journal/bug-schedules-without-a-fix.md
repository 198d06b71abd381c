# Listed schedules

Each of the 53 expected failures in `tests/simulation/failed_schedules.json` was shrunk. Its cause was then confirmed from its verdicts, or by a variant of
the shrunk schedule that lacks only that cause and passes. The list has the cause of each remaining row.

## Fixed in the product

| Seeds | Cause | Change |
|---|---|---|
| `floods` 220106201, 230107111, 240107761, `irregular` 300874 | The profile learned each second after 5 s, and the ceilings after 8 s. They had been filed as undecidable, but L2 protects only traffic that precedes the alert by 10 s | The profile waits 8 s too |
| `operator` 230405928, `clients` 240001376 | An outbound rule hid the entry's flood after one second. Its 20 to 40 failed handshakes were outnumbered by the clients' from before the flood and from behind the rule | Only the completions of the failures' time count |
| `restart` 850100441 | 29 failures of 301 expected outcomes passed for hidden answers, which raised a rule of 10 pps to a ceiling that had learned the flood | Such a rule is provisional, and replaces none |

Two seeds that had passed by chance then failed at most timings, because retransmitting clients renewed their link's SYN rule after the flood:

| Seed | Cause | Change | Failures in 4 timings: before; after |
|---|---|---|---|
| `floods` 230107145 | One failed handshake erased the record that a link passes only clients, and the next rounds were too small to restore it | The verdict's tolerance of 20% applies | 2; 0 |
| `floods` 230103120 | An outbound rule starves the link's clients, so their completed rate shrank the link's rule to 1 pps | The rule keeps room for the usual clients | 3; 2. Not fixed: that outbound rule can leave them no handshake at all. Never lowering such a rule gave 3 |

For the second row of the first table, a first attempt counted the SYNs that get no answer behind the victim's probe as dropped. It fixed the shrunk schedule, but not the original, in
which a crowd and its retransmissions are half of the SYNs.

## Faults of the checker and the simulated operator

| Seeds | Fault |
|---|---|
| `overrides` 54, 850100477 | The interval without an operator's rate ended within a second, and the whole second's drops were counted |
| `overrides` 850100066, 850100207 | An operator's rate exempted only its own link, and a rule downstream was charged with the clients that it dropped |
| `reflections` 112 | The last second has no counts, and the replies were given their rate without the rule on the requests |
| `default` 220901072, `focused` 201004191, 221006673 | An ended flood was due although only an unreachable probe had samples of it |
| `degraded` 7600014, 200504882 | Two `slow` faults with disjoint time slices stop a node, which counted as up |
| `degraded` 58, 850100033 | The operator did not read the incident that a 503 names. It now does, so the name is checked while the disks are full |
| `operator` 220400413 | The approval of one flood's signature started the deadline of another flood on the link |

## Not fixed

| Seeds | Why |
|---|---|
| `degraded` 250508470 | [Decidable](routing-loops.md#silent-mirrors): the edge link recorded the flood before its mirror stalled, so a rule there would count the packets that the mirror holds |
| `floods` 250102489, `visibility` 285 | The flood is learned for 50 s. A new service under a false alert gives the same observations |
| `floods` 200104732, 240101825, 850100833, `visibility` 240200463 | The flood predates the probes. A lower rate would drop the clients that its ceiling or profile suggests |
| Eight of `backlog` | A router holds a flood of the band for 2 to 12 s, and the second of its release meets L4 (c). The probes spread such a burst over the silence before it. Counting it would also limit a crowd behind a stalled mirror, and in four of them the rule would drop nothing, because the steady rate is under the ceiling |
| `irregular` 250807467, 250810394 | The link's normal UDP, moved to a probed link of the victim, gives the same observations |
| `restart` 240706121, `focused` 241008859, `default` 220907691 | A probe has lost the record that would decide them |
| `degraded` 230508767 | The ceilings cannot wait longer: a second that precedes the alert by 10 s must count, and the probe's seconds are not aligned with it |
| The other rows | A fix may exist. For `varied` 152 and 251113102, a signature of copies would have to stop counting as a header value. For `irregular` 240808798, the rates of inbound and outbound samples would have to be kept apart |

Some seeds that must pass do so only at some timings, and any change can expose them:

| Seed | Cause |
|---|---|
| `degraded` 7700001 | A returning replica switched on the verified class, whose sources the flood forges. The driver compared only the plain rate, and left that for 11 s. [Fixed](bug-second-driver-leaves-its-rate.md). The first guess, that a learned ceiling or a signature's lease disabled the test of concurrent completions, was wrong. Timings 1 and 3 of the first 4 still miss the entry, from its first seconds |
| `default` 630568 | With uploads alone, an unprobed entry's rate is its member's balance of counts. Limits on that member's other entries made it negative, and their drops turned the rate test off. The balance now subtracts those drops, and they leave the test on. Subtracting the classes' rates too gave 85 of 182 pps. Timings 2 and 4 of the first 6 are still late, and timing 2 was on 923a3717 too |
| `varied` 241110906 | A rule for an ended flood of copies is installed 1 s after the next flood has begun, which starts the `rate` check of that flood at once |

An earlier attempt at `early` 230608163 and `irregular` 250810593, which now pass, used the balance of a member's counts for a detour and failed.
