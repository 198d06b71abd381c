# The history checker excuses more than the promises do

**Found by:** independent reviewers (models), in the checker's history.

**Cause:** Exemptions were added for failing schedules, and several were never documented.

**Fix:** Those that remain are listed in [promises.md](../docs/promises.md#the-history-checker), each with the promise that it
follows from. The others are gone. The counts are of 1,985 listed schedules, which have all failed at some time. They were
attributed by their messages, from one run with all changes.

| Removed exemption | Schedules that newly fail |
|---|---|
| A late mirror on the path excused a limit on a transit link | 10 |
| Slow nodes and full disks excused a late name, and slow probes a late limit | 5 |
| A replica's failure restarted the 75 s of `release`; legitimate traffic kept a rule although L2 protected it | 3 |
| `rate`: 50 pps per rule, not per vector; 10 times the peak and the whole tolerated rate after any fault; 7.5 times the peak without a signature; a further flood excused the earlier ones; a mixed flood's copies were exempt at any rate | About 4 |
| `clients`: drops at a second rule did not count | 1 |
| A flood justified a limit for 65 or 75 s, not 60 s; a plain rule could end in a flood's pause | 0 |

Of 960 schedules on new seeds, one more fails, by a name that slow nodes delayed.

Another developer (a model) reported five cases as too strict:

| Case | Decision |
|---|---|
| An entry stayed due for the rest of the second in which its probe lost its disk | Corrected: the record that made it due is gone. 5 schedules pass |
| The clients' answers in the warm-up were missing from a link's total | Corrected. Up to 4 pass |
| L2 (c) counted a flood that a backlog still held | Corrected: the victim has seen no flood. 1 passes |
| A backlog's burst makes a flood ten times the peak for one second | Kept. L4 (c) says so, and L2 counts such bursts too |
| Simulated probes start 1 s before the warm-up | Counting that second changed neither of two failing schedules, so it was left out |

The checker reported L2 for a rule that an `ordered` override installs, which applies whatever the verdict. It now checks only P2 for
such a rule (`overrides` 152), and a second reader agreed. That reader found the exemptions for overrides wider than the manual: they
outlasted a close, and applied to L3, `rate` and `clients` without an operator's rate, and to `release` of an idle `ordered` rule. They no longer do,
and `clients` resumes after `automatic` (`OverrideExemptionTest`).
The checker is also said to demand a name whose samples only a partitioned probe holds (`default` 220901072), which was not verified.

**Not restored:** The earlier lower bound on a new flood's share counted packets that were sent after the listing. A history has no
finer times, so the bound still uses the entry's `match_count`. "Classes halve a flood" applies only while L4 does.

**Test:** `LateMirrorExcusesNoLimitOnAnOutboundTransitLink`, `SlowNodeOrFullDiskExcusesNoLateName`, `FurtherFloodDoesNotExcuseTheFirst`,
`RuleMayNotStayForTrafficWithinItsEarlierPeak` and `DetectsALimitThatOutlastsItsFlood`.
