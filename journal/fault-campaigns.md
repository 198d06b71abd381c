# Fault campaigns after 0.1.0

**Partly superseded** by [promise-checker.md](promise-checker.md). The seeds and exemptions of releases up to 0.3.0 do not
apply to the new traffic model. [The last section](#second-release-check-of-040) has the results of 0.4.0.

At 0.1.0, about 85 of 100,000 simulated schedules broke a promise. The goal was none in 100,000 new
ones. The fixes have their own entries; this one covers the search for failures and the checker.

## Campaigns

Each campaign used seeds that had never run, and replayed every seed that had ever failed at 8 timings.
The machines had 8 virtual cores each. Core-hours include their start-up.

| Commit | Default seeds | Failed | Per 100,000 | Focused: failed of run | Earlier seeds that failed again: default, focused | Core-hours |
|---|---|---|---|---|---|---|
| `cdcb956`, before any fix | 200,001 to 248,000 | 42 | 88 | 163 of 48,000 | 142 of 222 | 15 |
| `dbfa02d` | 300,001 to 396,000 | 21 | 22 | 80 of 73,500 | 14 of 264, 48 of 163 | 26 |
| `f3cba5d` | 400,001 to 544,000 | 14 | 10 | 17 of 53,500 | 5 of 285, 10 of 243 | 30 |
| `f39e7c4` | 600,001 to 792,000 | 19 | 10 | 22 of 81,750 | 5 of 299, 12 of 260 | 42 |
| `1e53152` | 1,000,001 to 1,140,000 | 4 | 2.9 | 13 of 97,750 | 7 of 318, 15 of 282 | 31 |
| `5fe52b3` | 1,200,001 to 1,344,000 | 2 | 1.4 | 10 of 127,500 | 2 of 322, 9 of 295 | 36 |
| `efba177` | 1,400,001 to 1,520,000 | 4 | 3.3 | 9 of 158,000 | 1 of 324, 10 of 305 | 46, with 200 process schedules |
| `43125bf` | 233,500 from 20,000,001 | 1 | 0.4 | Not run | 5 of 328, 15 of 314 | 55 |
| `ce87937` | 169,750 from 21,000,001 | 3 | 1.8 | Not run | 4 of 329, 10 of 314 | 37 |

The goal was missed. The last two campaigns also ran seeds 1 to 100,000, which passed both times, but
failures among those had guided the fixes. Their new seeds give 4 failures in 403,250, two of them limits
on innocent outbound links. At that rate about one campaign of 100,000 in three is clean by chance, so a
single clean one would not show that the faults are gone.

On running daemons, 180 small and 20 large schedules passed twice: seeds from 2001 with the daemons of
`35aab63` (23 core-hours), and seeds from 3001 at `efba177`.

Changes caused new failures, and replaying old seeds did not show them. Half of the third row was a
breach of P1 from new capture code, which skipped an ordinary packet of a trace as merged. The fourth
row had two innocent limits, where the two before it had none among the default seeds.

## Random streams

One generator served the whole simulation, so one more message anywhere changed every later delay, and a
seed could pass for no reason. Now each process, disk, mirror, directed network path and client has a
stream that is seeded from its name. The scenarios are unchanged. This moved the timings once, and of
the 222 seeds that had failed at some time, 142 still failed at one of 8 timings.

`--timing-count` plays one scenario with other delays and packets, which separates a fix from luck.
Focused seed 3200553 passed after a related fix, and still failed at 9 of 24 timings.

## Finding rare failures

The focused profile puts 2 to 7 faults on one incident's flood paths, at least half of them in the
victim's network. Each begins or ends near the alert, the close, a flood's start or end, or another
fault. It also has twice the unprobed links and three times the detours. Before any fix it failed 3.9
times as often as the default profile, and named an innocent link in 8 of 48,000 schedules against none.

## Simulator speed: no gain

The plan was to make a schedule several times cheaper than its 0.27 s. The profile was flat: the largest
symbol, `malloc`, had 4%, the C library 24% in all, and 79% of the time was inside the daemons'
callbacks. Reading each incident from every replica once a second took 15%, traffic 10% and the checker
about 2%. These are two runs of 40 schedules on a busy machine, in CPU seconds:

| Build | glibc | mimalloc |
|---|---|---|
| Release | 15.0, 16.7 | 16.2, 13.2 |
| With PGO and LTO | 13.9, 18.6 | 10.9, 13.8 |

Only both together gained more than the noise, about 20%. That did not justify a second build
configuration. A larger gain needs fewer reads or packets, which would check less.

## The lab

Process schedule `small 1113` had reported four unanswered traces. They were the slower attempts of
hedged traces: the task ended with the first answer, and the lab stopped under the second. The `end`
event now waits for them, so they are judged like any other trace.

A directory path of 600 characters failed with SQLite's "unable to open database file". SQLite allows
512 bytes, so the lab now refuses a directory over 400.

## Changes to the checker

A check changed only where it demanded what no implementation could know or do. Each change has a unit
test on both sides of its boundary.

The changes exempt almost nothing. In default seeds 800,001 to 803,000, with 13,168 entries, the changes
for missing history, repeated packets and named reentries applied to none; the others were not
counted. 10,096 of those entries (77%) were reachable for 10 s in a row and so under a deadline. In the
192,000 schedules of `f39e7c4`, 93.9% of the 797,357 entries that existed at the alert had no
`exemption` in the report; that includes entries which were handled although no deadline applied.

### A closed incident's entries

In focused seed 33132, the first entry's probe was paused from 5 s to 97 s, so the reentry was rightly
named as the ingress. The incident was closed at 82 s. The checker judged the stored list anew at each
read, and at 147 s the fault was too old to explain it. A closed incident sends no queries and its list
is a record, so the list may now also be right as of the close. Open incidents are judged as before,
and a link that the flood never crossed is a violation at any time.

### A flood whose start no probe has on record

In seed 220469, both probes on the flood's path lost their disks after the flood began, and the alert
had no `observed_pps`. All that is left to observe is a steady 1,000 pps on one link. A false alert
about legitimate traffic on that link gives the same observations, and there a limit would be an
innocent one. No implementation can meet the deadline in one case and spare the link in the other.

The proposal was to waive the deadline whenever every probe on the path had restarted, which covered 14
seeds. That was refused for kills and power losses, 10 of the 14: those probes had seen the earlier
rate and kept their disks, so losing it was the implementation's choice. The deadline now waits only
while the alert has no `observed_pps` and no reachable probe on the flood's paths has a disk that dates
from 3 s of running before the flood. After 5 s of contact with one such probe the deadline applies for
good, because the incident could have stored what it learned.

### Repeated packets behind an unprobed member link

In focused seed 9189, which needs no fault, five repeated packets enter one member on a probed link and
its neighbor on an unprobed one, and the link between the two has no probe. Every sample matches at the
probed entry, so the matches equal those of a flood that enters only there, and then the neighbor is
pure transit. The checker already exempted this case within one network. Networks joined by a link
without probes are one network to every observer, so the exemption now covers them too. Distinct
packets, or a probe at either end of that link, keep the deadline.

### Entries of a flood that has ended

In seed 378085, the first entry's member was cut off from 7 s to 45 s and the flood ended at 28 s. The
checker required the named reentry to be corrected by 90 s. Its 45 s allowance assumes that another
round samples the flood, but there is no packet left to sample, and by design neither probes nor
managers store samples. A name may therefore also be right as of the end of the last flood through that
link. A new limit is still judged at its own time.

This is the weakest of these arguments. A driver that kept old samples in memory and asked again could
have corrected this seed. It could not after a takeover, a probe's downtime or an outage of over 60 s,
and nothing promises such a replay.

### Rounding

An entry is minor while its link carries at most three times its legitimate rate. In focused seed
1300699 the rates were 28.8 and 9.6 pps, and only a floating-point error made the excess positive. The
comparison now allows 1e-6 pps.

### An unacknowledged alert that outlives every copy of a close

In seed 446432, an isolated replica stored an alert without acknowledging it. The sender repeated it at
the other replica, which opened and closed an incident, reported one copy, and lost its disk. The first
replica's incident then limited the flood. No manager had a record of the close, and the enforcers'
tombstones name another incident, so to them it equals a new alert after a close, which must be limited.
An unacknowledged request may take effect at any time. This is now exempt, but only once no replica has
the close.

### A name between two polls

In seed 640532 the deadline was 18.53 s and the entry's rule reached the router at 18.1 s, but the
client's next poll came after the deadline. The promise was kept and the measurement was late. A rule
that is installed within the second before the first read with the name now dates the name. The reported
latencies still come from the reads.

### A fault of zero length

The simulator applied a fault whose `until_s` equals its `at_s`, but the checker saw an empty interval
and so demanded packets from a wiped disk. Such a fault now lasts 1 µs. No generated schedule has one.

### Refused proposals

| Seed | Proposal | Why it was refused |
|---|---|---|
| 403949 | Add a 3-sigma term to the margin for minor entries | The link's rate rose fourfold, which 10 s of counts show. The system compared the entry's part of the rate with the whole link's baseline |
| Focused 5301206 | Allow the withdrawal of a small entry that a noisy rate had named | An implementation that does not name on noise passes, and is the safer one |
| 172592 | Exempt an entry behind a fallback whose probe is down | An earlier commit passed this seed, and a fallback's rate is the requester's choice |

## Exemptions that are wider than their reason

Six stricter checks ran beside the real ones on the 144,000 default and 53,500 focused schedules of
`f3cba5d`. The counts are schedules that only the stricter check failed.

| Stricter check | Default | Focused | Outcome |
|---|---|---|---|
| A clock step explains gaps for 110 s, not for the rest of the run | 0 | 0 | Adopted |
| A clock step explains no gap | 6,261 | 2,321 | The exemption is needed |
| An outage of all the victim's probes does not restart the hold time | 0 | 0 | Adopted |
| An entry behind a limit is due while the limited link's probe works | 5 | 7 | Open. Most are unprobed entries whose packets leave their member and return to it |
| A small entry is exempt only after its probe's disk loss, not after any restart | 19 | 22 | Open; not diagnosed |
| Only faults of probes on the path obscure a first entry, not any node's in those networks | 38 | 40 | Open; not diagnosed |

The first was too strict at first. In focused seed 3620367, a step was undone while the manager was
paused, and a process cannot date a step within its own pause. The 110 s now run from the end of such a
pause, or of one that begins within 1 s of the step (focused seed 4312276).

Three documented behaviors are not checked against histories: the accuracy of an entry's `share`, the
5 s before a fallback, and the contents of `boundaries` and the path graph.

## Release check

A model that wrote none of the product checked `51f7190`. Each campaign ran once, in 122 core-hours in all.
[A later section](#results-of-030) has the counts and seeds: 1 of 100,000 new default schedules
failed, none of 200 on running daemons, and the run on four machines had one violation.

In that run the flood ended at 95 s, and at 97.0 s one entry's limit was renewed at 739 pps instead of 62.
The link carried no legitimate traffic to the victim. The cause is not diagnosed.

### Comparison with 0.1.0

Both versions played the same scenarios in their own simulators. The counts are failed scenarios, with
those that name or limit an innocent link in parentheses.

| Scenarios | Count | 0.1.0 | `51f7190` | Fail only at `51f7190` |
|---|---|---|---|---|
| Written case by case, some with faults | 853 | 38 (22), and 1 unfinished | 28 (20) | 0 |
| Random topologies without faults | 3,800 | 30 (2) | 26 (0) | 13 |
| The same with early alerts, seen before the last fixes | 8,000 | 35 (30) | 18 (3) | 16 |
| The same, new | 8,000 | 32 (31) | 18 (5) | 16 |

Most failures of the first row test the flood test's documented limits on purpose. Of the 45 scenarios that
fail only now, 31 lose a limit during the flood; 0.1.0 had such a gap in 6 of the 19,800. In those that
were examined, the link is both a reentry and a small first entry. Eight examples are now regression tests in
`tests/unit/simulation/scenarios/`.

The early alerts found a fault that the campaigns had not: 35 of 4,000 alerts within 0.6 s of the flood's
start limited an innocent link. It first looked like a regression, because 0.1.0 passed 30 of the 35. On
all 4,000, 0.1.0 did the same in 23, mostly other ones: replaying only one version's failures is a biased
comparison. [flood-test.md](flood-test.md) has the fix. A second generator found more in minutes than
further seeds of the first did.

### Running daemons

These ran at `801aafc`, before the last fixes.

- 17 of 17 scenarios passed: IPv6, false alerts, floods from 0 s and 1 s, alerts 70 s late, repeated
  packets, an unprobed edge, a reentry, kills and pauses.
- A lab of 0.1.0 was upgraded in random order, 36 daemons in 80 s, during incidents. No limit had a gap,
  mixed versions limited new floods within 0.6 s, and all 34 earlier audit records and a closed incident
  were kept. All 22 traces were answered, with coverage gaps as the only cause of `unreached`.

### Changed checks

The changes to the checker were accepted with the arguments above. These existing tests changed:

| Change | Finding |
|---|---|
| `2bfce4f` deleted `FirstSecondOfFloodIsNotVictimBaseline` with its rule | The test fails now: if the victim's probe and an entry's probe both restart within a second of the flood's start, that entry is not limited within 3 s. The rule made innocent limits more likely, but no test replaces this one |
| `2bfce4f` also deleted `SteadyTrafficThatBypassesVictimProbesIsNotFlood` | `f154da8` restored it |
| `42c08bc` dropped the 1 s bound on answers after a detected site outage | It still holds and is restored. An undetected outage takes 1.3 to 2.5 s |
| `3831c5b` replaced a reentry test's case without a reason | The earlier case still passed at `801aafc`, so no failure was hidden |
| `FrozenMemberDelaysOnlyTheFirstRequest` now covers only traces | Documented: incidents wait for a connected relay, which has its own test |
| `208bbe9` kills the victim's probes in the data plane tests | Sound: the assertions are unchanged, and widening has its own test |
| `WaitsForTheEventLogToCatchUp` waits 0.4 s instead of 1 s | Sound: a longer wait now gives `busy`, and the test asserts that and the absence of a rule |
| `8e44c11` expects an outbound entry 2 s later | Sound: the shorter wait limited an innocent link |

No test names the API's `storage_error`, or the counters for upstream drops, slow rounds, stale drivers,
link sample requests, failed hops and damaged or unwritten rates.

## After 0.2.0: varied traffic

### New families

The default family varies the faults and keeps the traffic nearly constant. Four new families vary the
traffic; [lab.md](../docs/lab.md#simulation) describes them. These are their first runs,
on a loaded machine with 32 virtual cores, before the changes to the checker that they prompted:

| Family | Product | Failed | CPU seconds per schedule | What no earlier family had shown |
|---|---|---|---|---|
| `default` | 0.2.0 | 0 of 16,000 | 0.27 | |
| `early` | 0.2.0 | 70 of 8,000 | 0.05 | No vector is inferred beside heavy legitimate traffic. One repeated packet beside legitimate traffic is named but not limited |
| `varied` | 0.2.0 | 89 of 2,500 | 0.34 | 48 of the 69 missed deadlines had a second vector under an alert without one. A ramp's first step becomes the baseline |
| `irregular` | After the first fixes, when `early` failed 5 of 8,000 | 27 of 3,000 | Not measured | 13 innocent limits at a victim with one probed and one unprobed link |
| `restart` | Later, when `early` failed 2 of 6,000 | 64 of 3,000 | Not measured | 20 violations of P2. In the 16 examined, a link without history was named while the victim's baseline was unknown too |

The last two rows repeat the release check's lesson. `early` had just stopped showing innocent limits, and
one more property of the topology brought them back in 0.4% of the schedules. A clean family says little
about what it does not generate. None has background traffic, the detector, aggregated host alerts,
overlapping prefixes, or floods that start inside a member.

`restart` came from changing 400 passing `early` scenarios in five ways:

| Change | Failed | Innocent limits |
|---|---|---|
| Short probe faults before the first round | 10 | 2 |
| Legitimate traffic starts inside a member | 0 | 0 |
| Legitimate rates of 2 to 15 pps | 1 | 0 |
| Another member may protect the victim too | 1 | 0 |
| 20 host alerts, in under a third of the scenarios | 1 | 0 |

`scripts/test` omits `restart`, because 8 of its first 640 seeds failed. It plays 320 seeds of
`irregular`, whose first failure was seed 449.

Two mistakes of mine:

- Passing the fault count as a parameter reordered two random draws and changed the focused scenarios.
  `SeedsKeepTheirScenarios` now detects that.
- `varied` drew policies that the simulation ignored, while the checker waived the deadlines for them. The
  simulation now applies them, and refuses a setting that it lacks.

### Shrinking

`--shrink` removed only faults, and most of these failures have none. It now removes one part at a time
while the violation stays the same apart from its numbers. Two or three paths usually remain; twelve
schedules took 94 CPU seconds.

The first version turned 3 of those 12 into floods that are too small for the flood test, which miss the
same deadline by design. A removal is now refused if it leaves an alert's flood small beside the legitimate
traffic or `observed_pps`. A shrunk scenario can still have another cause than its original, so a fix must
pass both.

Profiles of `early` and `varied` were as flat as the earlier one: `malloc` led with 4%, and the largest
function of the simulation itself had 1%. Nothing was changed for speed.

### Stricter checks

| Before | Now |
|---|---|
| An entry behind a limit had no deadline | It has one if its member gives link samples |
| A small entry was exempt after any restart of its probe | Only if no disk from before the flood is left |
| A fault of any node in a network on the path obscured a first entry | A probe off the path does not |
| A limit could be withdrawn as soon as its flood ended | It must stay 45 s, the 60 s hold less the time for an order |
| An entry that was minor at the alert was never checked | Its deadlines start when it grows |
| Any policy waived both deadlines | Only one that can refuse waives the limit, and none waives the name |

The first five together failed 8 more of 1,200 `varied` schedules and 4 more of the focused seeds that
had failed before. The first three alone failed none of 2,000 other focused seeds. The hold check found the
most: links that are both entry and reentry lost their limit 2 s after a pulse, and time in which a link
could not be observed counted as time without a flood, in about 1 of 2,400 default schedules.

Faults of a manager or enforcer on the path still obscure a first entry, even if another replica is up.

### New exemptions

Each has a unit test on both sides of its boundary. The second review was by another model.

| Seed | Exemption | Argument |
|---|---|---|
| `early` 2 | A reentry may be limited, but not named, while its first entry is minor and unlimited | The flood test forbids a limit at the first entry, and then the documented behavior is a limit at the reentry |
| `early` 70027481 | No deadline while the flood that probes can see is at most 1.1 times the legitimate rate | The flood test requires the total to double. Uploads give no earlier rate |
| `varied` 70032609 | A first step counts as legitimate if it follows no traffic, stays level for 2.5 s and doubles before any alert is accepted | Legitimate traffic that a flood follows gives the same observations |
| `varied` 70139464 | So does a level first step that does not double the legitimate rate | It is no onset, so it is baseline by definition |
| `varied` 70103593 | A reentry's limit may stay if its packets repeat and their exit is unprobed | The answers equal those of two entries, where the limit must stay |
| `irregular` 30 | Legitimate traffic that stops around the onset counts toward each entry's baseline | It may have been rerouted there |
| `varied` 38 | Under an alert without a vector, none is due below an eighth of another's rate | Legitimate traffic that starts during the incident has the same rates. The threshold is a [judgment](further-vectors.md), and `irregular` checks its other side |
| `restart` 1291 | Without `observed_pps`, an entry with at most half of the flood needs an earlier rate from its own paths | Legitimate traffic on that link gives the same observations |
| A written scenario | No limit is due for a prefix that the default policy refuses | It must still be named |

A margin for counting errors at small entries was refused again (`varied` 70033982): 20 pps over a baseline
of 6 can be told from an innocent link within 10 s.

### The 28 written scenarios that failed in both versions

| Count | Scenario | Verdict |
|---|---|---|
| 14 | Legitimate traffic starts on another link, from 3 s before the flood to 10 s after its start | Undecidable: a flood in stages has the same rates |
| 2 | A false alert about traffic that began 19 s earlier | Undecidable: a flood has the same rates |
| 4 | A false alert whose `observed_pps` equals a steady rate with under 60 s of history | Undecidable: so does a flood that is older than the probes |
| 4 | The flood does not double the victim's rate | By design, and now exempt |
| 2 | `observed_pps` is 9,000 times the real rate | By design: the reported flood has not arrived |
| 1 | An alert for 0.0.0.0/0 | The default policy refuses it, and it is now exempt |
| 1 | The flood changes its vector under an alert without one | A real fault; see [further-vectors.md](further-vectors.md) |

### Innocent limits that remained

A campaign at `6fd231f` named or limited an innocent link in 2 of 29,600 `early`, 29 of 33,600 `irregular`
and 17 of 17,000 `restart` schedules. 29 of those 48 seeds still did at `bd11dd6`. Thirteen were examined:

| Seeds | Scenario |
|---|---|
| `irregular` 81152799 | A small legitimate flow of a new vector starts under an alert without one, and the victim's probes miss the flood |
| `irregular` 81675870, 81779670 | Steady legitimate traffic is close to `observed_pps`, and the flood is mixed or mostly unprobed |
| `irregular` 81254998 | A link is named at its own baseline, at a victim with an unprobed second link |
| `irregular` 81401093 | Repeated packets are in transit over an outbound link |
| `restart` 81475794, 81050660 | Neither the link's probe nor the victim's has a history. 14 of the 16 `restart` seeds have a disk loss |

## Release check of 0.3.0

A model that wrote none of the product ran three campaigns on new seeds, in 134 core-hours with the runs on
several machines. [A later section](#results-of-030) has the details of the last one. Cells are failed schedules of those run.

| Commit | `default` | `focused` | `early` | `varied` | `irregular` | `restart` | Running daemons | Core-hours |
|---|---|---|---|---|---|---|---|---|
| `85728b3` | 9 of 110,250 | 10 of 38,750 | 18 of 71,000 | 36 of 17,250 | | | 0 of 32 | 30 |
| `6fd231f` | 2 of 58,800 | 0 of 16,400 | 6 of 29,600 | 11 of 7,200 | 58 of 33,600 | 138 of 17,000 | | 17 |
| `111ef76` | 8 of 100,000 | 11 of 30,000 | 9 of 51,600 | 25 of 16,100 | 51 of 50,700 | 482 of 48,900 | 0 of 200 | 58 |

The goal of no failure in 100,000 was missed again, and 0.2.0 had only 1. The checker has changed in both
directions since then, so the counts are not strictly comparable. 0.2.0 passes these 8 seeds under its own
checker, but it was not run on the other 99,992.

Five of the 8 break `rate`, which was the first violation of none of the 169,050 earlier default seeds. I blamed the
last fixes, wrongly: all 8 already fail at `0a441f2`. Two were shrunk, with the same result. The flood ends while the
entry's probe is down, and the victim's managers restart. The new driver reads a link baseline of 65 pps for a
true 4, so the held limit rises after the flood.

### Real partitions

Both runs on four machines failed, and seed 9001 is worse than in 0.2.0. A real partition also holds the lab's
traffic, which its `partition` fault does not. The floods entered at 5 s and crossed the partition after
14.6 s, followed by the routers' backlog.

| Seed 9001, the flood of 45,000 pps | Onset, on the manager's clock | Victim's baseline | Peak after the partition | Entries named |
|---|---|---|---|---|
| 0.2.0 | 2.8 s | 202 pps | 147,000 pps | 12 of 12, at 16.9 s |
| `111ef76` | 2.8 s, then 13.2 s | 201 pps, then 0 | 159,000 pps | None |

The onset was right at 16.0 s and had moved by 19.2 s. The largest entry then had a baseline of 14,585 pps
at a rate of 14,510, and stayed `minor`. Each version ran once, so timing may explain the difference. Sixteen
simulated scenarios with a delayed flood, with and without a backlog, limited the entries in both versions, so
there is no reproduction on one machine and no fix. In two of them, where legitimate traffic resumed with the
flood, both versions limited one link too many.

In seed 12101, an entry of 201 pps with a baseline of 4 stayed `minor` until 63 s. The backlog had raised the
peak of its 7,500 pps flood to 45,800, and the default `tolerated_pps`, 0.5% of the peak, exceeds the entry's rate.
That seed ran twice, because one machine's history of the first run was not retrieved; that run was never checked.

### Written scenarios

| Scenarios | Count | Failed in 0.2.0 | At `111ef76` |
|---|---|---|---|
| Written for the previous check | 853 | 28 | 22, all among the 28 |
| Generated for the previous check; they guided this version's fixes | 19,800 | 62 | 3 deadlines |

547 new scenarios covered further vectors, changing legitimate traffic, reentries and unprobed links. At
`38ab77b`, 33 failed, and 8 still do:

| Scenario | At `38ab77b` | In 0.2.0 | At `111ef76` |
|---|---|---|---|
| A download of 30 to 400 pps starts during a 4,000 pps flood whose alert has no vector | Innocent limit in 9 | Passed | Pass |
| Legitimate traffic rises fivefold 7 to 30 s before the flood | Innocent limit in 6 | The same | Pass |
| Legitimate traffic moves to another link during the flood | Innocent limit in 2 | The same | Pass |
| An alert without a vector, beside another vector's steady traffic at three times the flood's rate | Missed deadline in 6 | The same | 6 fail |
| A flood grows in 12 equal steps, 2 or 5 s apart | Limit above its bound in 3 | The same | 2 fail |
| A small mixed second flood, a second vector after a probe's restart, or a legitimate burst before the flood | Missed deadline in 7 | Not compared | Pass |

### Features on running daemons

These ran at `38ab77b`, before the last fixes.

- A lab of 0.2.0 was upgraded in random order, 36 daemons in 80 s, during incidents. No limit had a gap, new
  floods were limited within 0.6 s, all 22 traces were answered, and all 36 earlier audit records were kept.
- A revocation that one member installed reached the other three within 4 s. It survived the loss of both disks of
  the revoked member's neighbor, and a restart of every manager.
- Ten short merged packets in a stream gave a coverage gap. Valid checksums and the host's own packets gave none.
- Equal `circuit_id` values let two unprobed entries beside parallel links be limited. Missing, misspelled and
  swapped values left them unlimited and limited no other link. So did values that differed only in letter case.

### Changed test

`5e3b4f7` raised the baseline in `TrafficThatBypassesVictimProbeKeepsItsBaseline` from 300 to 600 pps, and a new
test expects the opposite result at 300. That follows the intended change, and both sides of the new threshold
are tested. The cost has no test: a flooded link without a recorded rise, at a tenth to a half of the peak, now keeps the
flood as its baseline. It does not explain seed 9001, whose entries were below the earlier threshold too.

## Results of 0.3.0

The campaigns are not clean. These results are from commit `111ef76`, on virtual machines with 4 or 8 cores.
No checked history broke P1, P3, P4 or P5.

| Running daemons | Seeds | Result |
|---|---|---|
| 40 networks on 4 machines, with 3 real partitions and 4 real clock steps | 9001 | One of 10 floods was never limited. Two other limits exceeded their bounds: 206 pps against 86, and 366 against 254 |
| The same | 12101 | An entry with 2.7% of its flood was limited 49 s after it became reachable |
| Those 8 machines losing power | | Every acknowledged change and sealed packet was kept. The 7 machines whose counts were retrieved had 9,755 and 56,385 |
| Small schedules | 12101 to 12280 | No violation |
| Schedules with 40 networks | 12101 to 12120 | No violation |

None of them limited an innocent link. The unlimited flood entered the alliance during a partition and reached
its victim 10 s later. The incident took that later time for the onset, so each entry's baseline contained the flood.

The table below counts simulated schedules; one can have several kinds of violation. All seeds were new.
The `default` range is complete, and the other families ran blocks of seeds until a time limit.

| Family | First seed | Run | Failed | Innocent link named or limited | Reentry named or limited | `deadline` | `rate` | `gap`, `release` |
|---|---|---|---|---|---|---|---|---|
| `default` | 82,000,001 | 100,000 | 8 | 0 | 0 | 3 | 5 | 0 |
| `focused` | 83,000,001 | 30,000 | 11 | 0 | 1 | 10 | 0 | 1 |
| `early` | 84,000,001 | 51,600 | 9 | 1 | 0 | 8 | 0 | 0 |
| `varied` | 85,000,001 | 16,100 | 25 | 0 | 0 | 22 | 1 | 2 |
| `irregular` | 86,000,001 | 50,700 | 51 | 12 | 1 | 38 | 0 | 0 |
| `restart` | 87,000,001 | 48,900 | 482 | 49 | 3 | 430 | 0 | 0 |

The `default` seeds 82015722, 82021780 and 82095808 miss a deadline. In 82000316, 82029769, 82057167, 82062280
and 82072447, a limit is 11 to 23 pps above its bound. A limit is removed during its flood in `focused` 83016530 and
`varied` 85012085. Of 654 `default` and `focused` seeds that had failed before, 124237, 630568 and 80305005
(all `default`) fail with `--timing-count 8`.

The schedules that name or limit a link on which no flood enters have these properties:

| Situation | Schedules | Example |
|---|---|---|
| A probe of the victim or of an entry lost its disk just before the first round | 46 | `restart` 87001737 |
| Such a probe had another fault | 3 | |
| A small legitimate flow of a new vector starts under an alert without a vector | 8 | `irregular` 86013718 |
| An alert with `observed_pps` precedes its flood, beside heavy legitimate traffic | 2 | `irregular` 86033837 |
| A flood repeats 1,000 packets, and an outbound member link is limited | 2 | `early` 84026593 |
| An outbound member link is limited beside heavy legitimate traffic | 1 | `irregular` 86031701 |

The flood test compares rates over time, so by design it also limits:

- Legitimate traffic that starts on a link with the flood or after it. Heavy traffic that starts up to
  3 s before it can be limited too.
- Under a false alert, traffic that has just risen, or that has under 60 s of history and a rate within
  a factor of 1.5 of `observed_pps`.

## Release check of 0.4.0

A model that wrote none of the product ran this check on virtual machines, in 180 core-hours. The last runs
used `2654b11`. The goal of no violation was missed in the simulation and on running daemons.

### Simulation

Each campaign used new seeds, from 200,000,001 and 210,000,001. The families start 100,000 apart, in the order
`clients`, `floods`, `visibility`, `backlog`, `operator`, `degraded`, `early`, `restart`, `irregular`, `default`,
`focused`, `varied`, `long`. A `long` schedule costs over ten times the mean. The checker also changed between
the campaigns, so the difference is not only the product's. A schedule can have several kinds of violation.

| Family | Run in each | Failed at `e49a374` | Failed at `2654b11` | Kinds at `2654b11` |
|---|---|---|---|---|
| `default` | 8,320 | 23 | 31 | deadline 17, L1 10, P2 3, clients 1 |
| `focused` | 8,320 | 43 | 56 | deadline 30, P2 15, clients 6, L1 4, release 1, L2 1 |
| `early` | 8,320 | 42 | 24 | L1 12, rate 6, release 5, deadline 1 |
| `varied` | 8,320 | 93 | 79 | L1 40, rate 22, deadline 13, release 2, gap 2 |
| `irregular` | 8,320 | 106 | 61 | rate 26, deadline 15, L1 15, release 6, clients 1, L2 1 |
| `restart` | 8,320 | 58 | 25 | rate 11, L3 10, deadline 3, L2 1 |
| `clients` | 8,320 | 19 | 12 | L2 7, release 3, deadline 2, L3 1 |
| `floods` | 8,320 | 33 | 36 | rate 16, release 10, deadline 7, L2 3 |
| `visibility` | 8,320 | 32 | 14 | deadline 5, L2 5, rate 2, L1 1, release 1 |
| `backlog` | 8,320 | 25 | 25 | L2 9, rate 9, deadline 2, L1 1, release 1, gap 1, P2 1, L3 1 |
| `operator` | 8,320 | 20 | 12 | release 5, L1 3, deadline 2, L2 2 |
| `degraded` | 8,320 | 21 | 28 | deadline 16, rate 6, L2 2, release 2, clients 2 |
| `long` | 320 | 0 | 0 |  |
| All | 100,160 | 515 | 403 | deadline 113, rate 98, L1 86, release 36, L2 31, P2 19, L3 12, clients 10, gap 3 |

No schedule broke P1, P3, P4 or P5. These are the most frequent messages at `2654b11`; their causes were not examined.

| Violation | Schedules | Example |
|---|---|---|
| An entry is not named within 10 s | 104 | `focused` 211000074 |
| A limit passes too much of its flood | 98 | `irregular` 210800550 |
| An entry's share is outside its range | 83 | `varied` 211100098 |
| An entry is not limited in time | 41 | `irregular` 210800669 |
| An outbound link with only transit is limited | 18 | `focused` 211000729 |
| A link without a flood is limited although its handshakes complete | 12 | `backlog` 210300103 |

L4 decided 178,881 entries and L2 protected 198,271. The band held 39,926 entries with a flood, of which 35,223
were limited, and 14,807 without one, of which 3,237 were limited. Averaged over blocks of seeds, the former lost
83% of their flood and the latter 9% of their packets. Four deadlines were unchecked.

### Running daemons

| Schedules | `4862221` | `2654b11` |
|---|---|---|
| `scripts/campaign`, 180 small and 20 large | From seed 41001: 2 failed | From seed 43001: 1 failed |
| 20 of each of the six new families other than `long`, up to 160 s each | 2 failed | None failed |

| Seed | Violation | Observation |
|---|---|---|
| Large 41005 | `deadline` | The flood left two entries while their managers were partitioned. They were listed, but as `negligible_share` |
| Small 41080 | `P2` | The router expired a rule, and the enforcer installed it again for the lease's last 30 ms |
| `floods` 41001230 | `L1` | A share of 1.0 instead of 0.16 to 0.40, also in the simulation |
| `visibility` 41001260 | `L1` | After the flood a named entry kept its peak rate and the others did not, so its share rose from 0.5 to 0.88 |
| Large 43001 | `clients` | A flooded link dropped 71% of its legitimate traffic, although the flood had one source prefix. Not diagnosed |

The first four were not played again. Seventeen written scenarios that 0.3.0 fails were compared with their expected
results from the rules, verdicts and packet counts in the history. At both commits all named the right links,
none limited a link without a flood, and no client's packet was dropped from 4 s after the first rule. One meets its
expectation only in form: a flood of 450 pps beside 430 pps of clients got a limit of 1,122 and then 832 pps, which
dropped nothing. The checker allows that. At `4862221` the limit was 511 pps and dropped 0.2%, because the
clients had a class of their own and the flood took the whole remainder.

### Real partitions

The earlier runs' commands were not recorded, so these reuse only their seeds and sizes. Four machines with 8 cores played

    bifrost-lab generate --networks 40 --probes 600 --incidents 10 --traces 12 \
      --query-packets-per-s 10000 --duration-s 100 --seed SEED

| Fault | Seed 9001 | Seed 12101 |
|---|---|---|
| Machines 0 and 1 are cut off from 2 and 3 | 5.5 to 16.5 s | 2 to 14 s |
| The clock of 2 is 5 s ahead | 29.5 to 39.5 s | 25 to 35 s |
| Machine 1 is cut off | 52.5 to 62.5 s | 48 to 58 s |
| The clock of 0 is 5 s behind | 66.5 to 74.5 s | 62 to 70 s |
| Everything that 3 sends is lost | 79.5 to 87.5 s | 75 to 83 s |

Each fault is a `host_fault` event for every network of the machines that it names. The first therefore counts as a
partition of all networks, and no deadline runs during it.

| Seed | Results |
|---|---|
| 9001 | 15 violations at `4862221`. None at `12c11c2` or `2654b11` |
| 12101 | None at `e49a374` or `2654b11` |
| 42001, with the first partition from 5 to 16 s | None at `320dfb3` |

In the failed run, one flood from a single /22 got its whole vector as the signature. Twelve flooded links lost
74 to 95% of their legitimate packets, and a link without a flood was limited to 1 pps. The probable cause is an empty
profile, as in the upgrade below. The fault depends on timing and each commit ran once, so the later passes are weak evidence.

### Upgrade from 0.3.0

Three members in a chain were upgraded at 30, 115 and 200 s of a 290 s run. Before, between and after the upgrades, each
ordered pair of members began a SYN flood and a DNS flood, which makes 48 with every pair of versions as victim and
ingress. Each destination also had 40 pps of clients on a link without a flood. The daemons were restarted with the
new program; the package was not installed. Cells count the floods whose clients' link was limited.

| Order within a member | `e49a374` | `12c11c2` | `2654b11` |
|---|---|---|---|
| Probes, enforcer, managers | 12 | 0 | 0 |
| Managers, enforcer, probes | 24 | 12 | 0 |
| All at once | 13, at `320dfb3` | 4 | 0 |
| With the lab of 0.3.0, which has no handshakes or rule features | 24 in either sequence | 0, all at once | 0, all at once |

All those limits began when the victim was upgraded during the flood, and most stayed at 1 pps.
No simulation family has that state. There were two causes:

- A probe with converted ceilings and no profile reported a silent destination, so the whole vector became the signature.
  I guessed that a wiped disk would do the same. It does not, in the simulation or on running daemons.
- The port and length of a rule of 0.3.0 were taken for a signature, although the clients shared them.

At `2654b11` every flood was limited within 0.1 s of its alert. One of the 192 delivered over a tenth of its rate
in any later second: with managers first, an upgraded victim raised a limit at a 0.3.0 ingress from 8 to 1,506 pps for
5 s. That is not diagnosed; [deployment.md](../docs/deployment.md#upgrade) upgrades probes first. Some links held a second
rule beside the inherited one. Every audit record and incident was kept, and all 12 traces of packets from before a
member's upgrade were complete.

The stored fixtures had no database of 0.3.0, which is the first with sibling incidents. `tests/unit/app/state-0.3.0` now
has one. It opens with one difference, which is not fixed or asserted: a closed incident with a sibling reports the
peak of its first vector, 2,051 pps, where 0.3.0 reported 3,273 for both.

## Second release check of 0.4.0

A model that wrote none of the product repeated the check while the 403 failures above were being fixed.

### Audit of the checker

Five `rate` and four `release` failures were read against their scenarios and rules. The checker was right in all
nine. Another model reviewed the diffs of these changes and accepted them. Each has a unit test.

| Change | Argument | Schedules affected |
|---|---|---|
| Stricter: where classes separate a flood from the clients, a limit passes at most half of it beyond its tolerated share and the 50 pps margin | A limit that dropped none of 450 pps beside 430 pps of clients passed the check | That written scenario, and 2 of 175 generated ones before the product changed |
| That bound applies only while labels show the flood | A crowd can push the flood below a third of the link's answers, which is in the band. My first version missed that | 4 of 99,130 |
| Stricter: a flood that begins on a whole second has a lower bound on its share | The empty second before it made the bound 0 | 8 of 99,130 fail only with it |
| Looser: in a flood's first 10 s, its share may be that of the 60 s until it had sent `match_count` packets | The bound counted the rest of that second, even packets sent after the listing | 26 of the 86 earlier `L1` failures pass |
| An incident's loss fractions count the routers' drops | Offered minus delivered counted packets in flight: 0.43% in a run without a drop | No verdict. The fractions omit losses outside rules, and are not exactly comparable with earlier ones |

The looser bound trusts `match_count`, so in those 10 s it passes a product that understates both figures alike.
I tried also requiring `match_count / used_sample_count`, which only 9 of the 26 meet. That was wrong: rounds sample at
different rates, so in `focused` 211000399 an entry had 9.7% of the samples and about 4% of the packets, and reported 4.3%.

| Refused proposal | Reason |
|---|---|
| Count clients' ACKs in the allowance of `varied` 211104013 | They go to a host outside the alerted /64. The rule used the ceiling of a wider prefix |
| Start a restarted victim probe's evidence at its first contact with a manager | It can store its prefixes, or sample every destination until it learns them |
| Omit the fifth recorded second from the earlier peak | A ceiling that is published after five whole seconds meets L2 and L3, and L4 needs 10 s |

### Documented promises

A separate script used none of `lab/report`. On a ring of four members with a 6,000 pps SYN flood, it fed its own packets to the
probes, traced them from six clients, and killed, paused or wiped a random daemon every 2 to 8 s for 90 s. It then
played the operator's actions.

| Source | Promises checked |
|---|---|
| `promises.md` | P1 for each fed packet; P3 with the requester and the enforcer frozen; P4 after a kill; P5 with 30 uploads of 60,000 packets at once; L1, L2 and L4 |
| `README.md` | The flood is removed, and the clients on its link connect |
| `api.md` | Tokens and roles; statuses 400, 403, 404, 413 and 431; foreign packets are skipped; overrides; the abuse report after a lease's end |
| `incidents.md` | Alerts merge and are stored at both replicas; takeovers leave no gap; a replica that missed a close installs nothing; `possibly_stale` |
| `leases.md` | A revocation survives the loss of each disk in turn; approval; `revocation_hold_s` |
| `security.md` | Only a daemon's user can read its data; the audit log keeps a revocation |

One sentence was ambiguous: approving a revoked lease lifts the revocation only for that incident.

This check did not cover the kernel and BGP back ends, capture inputs other than PCAP-over-IP, the detector, webhooks,
the console, roster and key changes, lying members, or the upgrade from 0.3.0.

### Campaigns

The three campaigns took about 220 core-hours on 8-core virtual machines. Each played blocks of new seeds until a time limit,
with the families in the earlier order. The goal of no simulated violation was missed.

| Main at | First seed | Simulated | Failed | Kinds | Running daemons |
|---|---|---|---|---|---|
| Just before `c01e38a`, with its checker | 220,000,001 | 99,130 | 232 | deadline 112, L1 51, release 33, L2 12, rate 10, gap 6, clients 5, L3 3, scope 2, P2 1 | Small 51064 of 192 failed |
| `077d304` | 230,000,001 | 139,420 | 150 | deadline 74, L1 35, L2 20, rate 12, release 7, L3 4, gap 2, clients 1 | None of 80 |
| `6e2351b` | 240,000,001 | 134,620 | 130 | deadline 59, L1 28, rate 15, L2 7, P2 6, clients 6, release 5, L3 3, gap 1, unreached 1 | None of 180 small and 20 large, from seed 53001 |

At `6e2351b` each family ran about 11,000 schedules. The failures were `varied` 37, `irregular` 18, `floods` 17, `restart` 12,
`visibility` 11, `clients` 7, `focused` 7, `backlog` 5, `operator` 5, `default` 4, `degraded` 4, `early` 3, and none of 320 `long`.
They are not diagnosed. `P2` rose from 0 to 6, so the last fixes may have caused those: four limit an outbound link with only
transit (`varied` 241103298), and two a link that the traffic had not crossed for a minute (`focused` 241003852).

L4 decided 237,361 entries and L2 protected 265,195. The band held 54,977 entries with a flood, of which 49,077 were
limited, and 20,122 without one, of which 4,382 were limited. Averaged over blocks of seeds, the former lost 82% of their
flood and the latter 7.7% of their packets. Seven deadlines were unchecked.

| Further check at `6e2351b` | Result |
|---|---|
| Large 43001 and 41005, small 41005 and 41080, `floods` 41001230 and `visibility` 41001260, on running daemons | Passed. The two large ones still failed in the first campaign. Small 51064 was not played again |
| The 17 written scenarios | Each gave its expected result. The 450 pps flood beside 430 pps of clients lost 98.9%, and the clients nothing |
| Real partitions, seeds 9001, 12101, 52001, 53001 and 53002 | Passed |
| The separate script, three runs | Passed, with 111,380 traced packets. 99.5% of the flood was removed, and all clients connected |
| Mutants, 600 schedules each | `installs-nothing` failed 429, `limits-every-link` 596, `limits-every-entry` 566 and `never-withdraws` 189. These include schedules in which the fault does not matter; the test that selects the others passed |

Seed 52001 failed at `077d304`, and its later pass is weak evidence. In the failed run the partition began just after the
floods, so an entry delivered 177 packets at 5 s and no more until 33 s, and was named only then. In the later run the
partition began at 3.8 s, before the floods.

## After the last two fixes

The longer wait for ACKs and the end of reinstalling an expiring rule followed that check. At `b8d4cc0`, 139 of 144,800
new schedules failed: `deadline` 62, L1 24, `rate` 19, L2 15, L3 5, P2 5, `stored` 3, `release`, `unreached` and `clients` 2 each,
`gap` and `scope` 1 each. Two of the `stored` schedules fail at `f172565` too. All 200 new schedules on running daemons passed.
The partitions, the written scenarios and the separate script were not repeated.

## Partitions on one machine

At `9011973`, the [scenario with real partitions](#real-partitions-1) ran once per seed in four network namespaces, with the three
partitions and without the clock steps. Seeds 9001 and 52001 had the first partition from 5.5 to 16.7 s, just after the floods
began, and 12101 from 2 to 14.2 s. None had a violation, and `small` 51064 passed too.
