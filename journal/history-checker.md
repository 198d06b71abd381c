# The history checker

**Partly superseded** by [promise-checker.md](promise-checker.md), which replaced the exemptions for baselines with
the promises L1 to L4.

## Problem

The lab's first checker was written with the lab, and passed runs that said little. It was reviewed
against the docs by a model that had written none of the daemons. Its checks were derived before any
daemon source was read; the source was read afterward, to find causes.

| Weakness of the first checker | What could pass |
|---|---|
| A missing match was excused if its member was in `unreached` for any reason | A silent "not seen" beside an unrelated gap |
| Nothing checked `unreached` itself | Listing every member, always |
| Replicas that failed at different times counted as an outage, and a fault 29 s after the alert excused the 10 s deadline | Most late names in a schedule with ten faults |
| A disk loss at any time, even after the trace, turned P4 off | Lost buckets |
| A partition excused an unanswered request, although the API stays reachable | A manager that hangs on its peers |
| Any rule on the link counted as a limit | A wrong port, or a rate above the flood's |
| Only the first installation was checked | Gaps, revivals, extensions, limits that never go |
| Clients read one replica and recorded only changes | Lost or reopened incidents |

## Options

| Option | Verdict |
|---|---|
| Exempt a run, or a network, once any fault touches it | The first checker's way. Nearly everything in a ten-fault schedule is exempt |
| A linearizability checker | The store is a grow-only log that both sides of a partition may write, so it is not linearizable by design. Not built |
| Excuse a miss when the system reports a reason for it | The system would grade itself. Rejected when it was proposed for boundaries |
| Compute from the faults the set of times at which each obligation could be met, and report any window as long as the deadline | Chosen. With Boost.ICL each check is an intersection of a few sets |

The checker repeats the promised figures instead of including the daemons' header, so that a changed
constant fails a check.

## Earlier changes to fault tests

| Change | Verdict |
|---|---|
| A rebooted simulated host resets old connections after 3 s | As strict. 3 s is the longest real heartbeat interval, so this is the slowest real case |
| Simulated heartbeats update the wall clock offset | As strict. Real heartbeats carry the wall clock |
| P4 is not required of a trace whose own manager is partitioned | As strict: it cannot ask the probe. P1 still applies |

## Checks that demanded the impossible

Each is decided from the scenario and the faults, never from the system's own report. No seed, limit
or workload was changed.

| Case | Seeds | Now |
|---|---|---|
| An unprobed edge link, while another way into the member is unobserved | 152, 264, 520 | Due only while working probes rule out every other way in |
| An unprobed entry is judged on its outbound link, whose baseline includes transit | 2111 | That link's legitimate rate decides whether it is minor |
| A small entry whose probe restarted, and so has no baseline | 865, 2294 | Not due if under three times the victim's legitimate rate |
| The only replica with the incident is down, or restarted alone | | `StoredChange` models who holds a change and may act on it |
| Repeated packets, or a path through one network twice, with a reentry | 36, 1410 | Either order of the two entries is accepted. Both still carry the flood |
| A new entry behind a link that is already limited to 3 pps | 3965 | Not due: almost none of its packets reach the victim |
| A manager with a wrong clock, 40 ms after its start | 2375 | May skip packets explicitly: it has no other clock to read |

Two more are the documented behavior, although a better design could avoid them. A reentry is limited
for a few seconds when the first entry's member answers late because one of its other probes is frozen
(4077). A takeover restarts the 60 s for which a limit outlasts its flood (4417).

The new checker had one bug that mattered: it took a rule narrowed to the source port of a
single-packet flood for a miss. That explained about half of the first 34 failing seeds.

## What it found

The share of failing seeds fell from 34 of 600 to 40 of 4,000, and then to 557 of 100,000. After
further fixes 75 of those 557 still failed. The release check below has the last figures.

| Fault in the system | Seed | Fix |
|---|---|---|
| An expired packet got a complete "not seen" after a reverted clock step | 185 | The search reaches the expired interval if most clocks say so |
| A restarted relay reported the members behind it as unreachable | 1075 | Prefer a replica that has been connected for 5 s |
| A reentry was named as an ingress when an exit was unobserved | 182, 14343 | Count that exit |
| A second entry of repeated packets was taken for a reentry | 804 | Copies need no exit to explain them |
| A downstream member's matches kept an unprobed edge a boundary | 50 | Follow those matches back |
| An unprobed peer was read as denying a sample, so nothing was limited | 3596 | Unprobed is unknown in both directions |
| An outbound transit link was limited | 17567, 86530 | Cap its rate by what its own samples delivered; ignore copies at a window's edge |
| A stored onset followed a stepped clock; leases of a lost incident were not adopted; probes without history gave innocent limits | 190, 3598, 8250 | Fixed in the incident module, though not for every seed of the last two kinds |

Of the 21 failures on running daemons, 18 listed a healthy node more than 5 s after a fault. Those
that were examined followed a partition. The lab delivered held input only with the peer's next
bytes, so a handshake stalled for its whole 10 s timeout. The lab was fixed and the 5 s were kept.

The large run also corrected the checker:

| Case | Seed | Now |
|---|---|---|
| An alert that waited at a paused replica opens a new incident after the close | 7127 | Allowed: an unanswered request may take effect late |
| A probe reboots with its clock 15 s ahead, and a 59 s old packet is `unknown` | 8861 | P4's window shrank by the step, until the second review |
| The enforcer removes an expired lease's rule just before the router would | 6696 | Counts as an expiry |
| A close with one copy, whose disk is then wiped | 21444 | Not expected from replicas that never had it |
| One false match of a repeated packet counted 100 times | 33206 | Repeated packets are left out of the rate |

## Second review of the exemptions

For the release, every exemption above was reviewed independently of both the daemons and the checker.
Three excused far more than the case that had prompted them.

| Exemption | What it excused | Now |
|---|---|---|
| P4's window shrinks by a clock step | Any step of that probe at any earlier time, backward too, and without a reboot | Removed; see below |
| A takeover restarts the 60 s hold | A fault of any probe or enforcer of the requester, or an outage of any member | Only the documented causes of a takeover. A new driver cannot rule out a pulse just before it, and an early withdrawal would be a gap |
| A reentry may be limited after a fault upstream | The rest of the run | 45 s: a recovery, the evidence window and one round |

The last one is still a concession and not an impossibility. When an unrelated probe delays the first
entry's answer, the driver could wait for it, at the cost of a later limit on a link that does carry
the flood. docs/promises.md now states it, as well as two exemptions that it had omitted: the restarted
hold, and an entry behind another limit.

The P4 exemption was first narrowed to a forward step across a power loss, in the belief that a probe
cannot tell that from downtime. That was wrong too. Seed 38139 then lost a 13 s old packet, and the cause
was the simulator: it gave a rebooted host an uptime of up to 200 s, as if it had booted before it lost
power. The probe bounds the downtime by its uptime, so on Linux a step cannot age a bucket. A simulated
reboot now restarts the monotonic clock at zero, and P4 has no exemption for clock steps.

| Other change | Verdict |
|---|---|
| A limit returns after both replicas and the enforcer get old disks (65975) | Impossible to prevent: no record of the close exists. Exempt only if all of them lost it |
| The fanout test sends until every ring has data, instead of 8,000 packets | Stricter. It now checks that each ring is used, and compares packets instead of their count |

## Release check

| Commit | Running daemons | Simulation |
|---|---|---|
| `dec2971`, with the lab's fix and the narrowed exemptions | 0 of the first 200 schedules failed, against 21 of 195 before | 41 of 48,000 failed |
| `2c22c66` | 2 of 200 new schedules failed | 74 of the first 100,000 seeds failed, and 96 of 100,000 new ones |
| `9df8d19` | Not run | 168 of those 170 seeds failed; 1254 and 8267 are fixed |

Replaying only the seeds that had failed understated the faults: the run at `dec2971` found many that
were not among the 75, partly because of the narrowed exemptions. The last row has the same weakness.

These failures were examined. The causes are read from the histories, and not confirmed by a fix.

| Seed | Observation |
|---|---|
| small 1113 | Four traces had waited 2 to 4 s while a probe was paused. Their connections to three managers all closed at 40.07 s of a 40 s run, so the lab's shutdown probably ended them. It stays counted as a failure |
| large 1003 | The entries became reachable at 13.5 s and were limited at 23.6 s. The victim's probe was dead and its inbound probe was down until 20.5 s |
| 42573, 53242, 127134, 158656, 167519 | Legitimate links are limited. In each, the flood leaves and reenters the alliance, and the victim's managers or probes were down at the alert |
| 31642 | A reentry is limited while the first entry's member is down. Almost no samples of that path arrive afterward, so the first entry is never named |
| 14009, 23275 | A limit outlasts the hold. A probe of the victim fails during it, which the old takeover exemption excused |
| 5934 | A limit on repeated packets is removed for 1.7 s, just after a downstream probe restarts |

Every simulation seed that fails at `9df8d19`:

- A link on which no flood enters is named and limited, against `P2`: 42573, 53242, 75186, 107072,
  110249, 123018, 127134, 158656, 167519.
- An entry is named or limited late or never: 2526, 8314, 9117, 9578, 9789, 10922, 13730, 18651,
  23253, 25630, 27377, 28475, 30127, 30562, 34831, 36062, 42457, 45020, 46097, 47024, 47034, 47297,
  48225, 50307, 50739, 51082, 52274, 59064, 59418, 60552, 61371, 63903, 69060, 69907, 73549, 73723,
  77317, 77969, 78761, 79308, 81168, 85055, 85897, 89007, 90786, 91333, 93829, 96495, 97213, 102736,
  103488, 107410, 108245, 113553, 118472, 118777, 122334, 122931, 123367, 124237, 124436, 126140,
  126144, 127214, 128826, 130027, 130151, 131561, 135774, 136880, 137075, 137612, 139112, 139574,
  139823, 141712, 141723, 143836, 144127, 145898, 153098, 155807, 155956, 158421, 159755, 160721,
  162416, 163886, 164692, 164725, 165743, 167338, 167514, 167531, 168399, 168455, 169763, 170088,
  170431, 172109, 172592, 173401, 180463, 182691, 189534, 191028, 191619, 192132, 194068, 196412,
  196547.
- A reentry is named as an ingress or limited, although its first entry is not obscured: 31642,
  33826, 37982, 95651, 118199, 121429, 142719, 142949, 147251, 148787, 159668, 161926, 175780,
  182892, 199648.
- A limit stays over 75 s without a flood: 14009, 23275, 29873, 35287, 44007, 49195, 50706, 51785,
  57479, 61681, 75186, 90222, 95417, 120432, 143720, 155294, 155610.
- A limit stays or returns after a close: 109318, 110848, 164692, 168455, 173324, 179859.
- A limit has a gap during its flood: 5934, 90659, 91333, 93829, 129435, 139112, 196547.
- A limit's rate is above the bound: 83789, 84861, 106138, 135787, 182565, 183202, 199742.
- A healthy member is listed as unreached: 28475, 156723, 170213, 199661.

With `2b9735e`, five of the nine innocent limits are gone; 75186, 107072, 110249 and 167519 remain.
One cause of missed deadlines is known and unfixed, although its seeds (24326, 87199) now pass: when an
incident is lost with every disk, its limits hide the flood, and a new alert without a vector cannot
infer one. The leases that members report could supply it.
