# One onset, and baselines derived from it

**Superseded** by [decision-core.md](decision-core.md). Release 0.4.0 has no onsets or baselines.

## Problem

In 0.2.0, 8 of 19,800 scenarios without faults limited an innocent link, all with an alert near the
flood's start. About ten fault schedules left an entry unlimited because a baseline held the flood.

My first guess was one-second slices that mix flood and baseline. The logs of every history and report
showed that this explains two of the schedules. In the three innocent limits that I traced, the victim's
probes had the right baseline, and the profiler had discarded it:

- Legitimate traffic of 1,800 pps rose toward 4,800. On the way it passed the alert's 3,000 pps, before it
  had doubled. It was taken for a flood older than the probes, with a baseline of zero.
- An entry's probe dated the flood first. The victim's baseline then became the sum of the inbound edge
  links, without the unprobed ones, and that zero overruled an outbound link's correct baseline.

The missed entries had the mirror cause: the first history with a rise fixed the baseline for good, however
short or partial it was.

## Options

| Option | Result |
|---|---|
| Finer histories from the probes | Not built. It fixes neither cause |
| Wait 1 s after every alert | Rejected. The time to limit is 0.15 s |
| Choose only the onset. Read the victim's baseline for it from the round, like any link's. Confirm the flood when the traffic has doubled | **Chosen.** The probes already sent that figure |

A partial baseline is now only a lower bound, and one member's rise applies only to its own links
([misbehaving-members.md](misbehaving-members.md)). The profiler did not get shorter: it grew from 271 to
470 lines, mostly for that second rule.

A history whose only baseline is its oldest second takes the probe's own figure, which ends 0.5 s before
the onset. That restores `FirstSecondOfFloodIsNotVictimBaseline` without the earlier cut to 5% of the peak.

## Each change's gain

Seeds are of the default family, or have its initial: focused, varied, irregular, restart. The first three
rows landed together; their seeds are assigned from the logs, not by turning each change off.

| Change | Fixed |
|---|---|
| Steady traffic must match the alert from the history's start, and waits 3 s. A partial baseline overrules nothing | All 8 innocent limits |
| The victim's baseline is read for the current onset, and a complete one replaces a partial one | 135774, 50077051, f2121733, f5042136, f6132139, f6390624, f60009578 |
| A 30 s slice with a rise is split into its neighbors' rates | 422030, where a mixed slice gave a baseline of 72 pps for a true 0 |
| A 10 s count on slow links, since 2 s cannot show that 6 pps became 20 | v70032054, v70033184, v70033982, v70050317, v70051327 |
| Legitimate traffic on a detour counts once | v70033821 |
| A first step under 3 s that doubles the rate is part of the ramp | v70084829, v70086903, v70102090, v70120641 |
| Inbound samples with an unprobed customer link make the baseline a lower bound | 8 innocent limits, such as i1502 |
| The driver remembers a link that members no longer report | Rerouted traffic was limited after 13 s |
| A step that was level for 5 s needs 20% of the peak to be a stage | 6 of 24 scenarios with a legitimate step had an innocent limit |
| A vector is inferred only if its own rate doubled | i1909 |
| A link without history needs evidence of a rise; stored steady rates are history | 12 of 13 reported innocent limits after probe restarts, such as r1254 |

The time to the first limit, from the later of the alert and the flood's start, did not change. These are
simulated times at `7519d47` and after all changes, which include others' work on the driver:

| Family, from seed 90,000,001 | Incidents | p50 before, after | p90 before, after |
|---|---|---|---|
| Default | 145 | 0.282 s, 0.282 s | 3.18 s, 3.18 s |
| Early | 585 | 0.401 s, 0.406 s | 1.58 s, 1.59 s |

## Mistakes

- I let the victim's first own rise replace a single member's onset. A second flood then turned the first
  into baseline, and a limit rose from 1 to 429 pps. No move may now raise a named link's baseline.
- I used a link's recent rate as its baseline if its history was longer than the onset's age. Whole
  seconds made a history that began with the flood long enough (f70144118).
- I required samples before dating a flood toward a victim without probes. The vector was then inferred
  with a baseline of zero, and came out as `any`.
- I stopped taking under 5 s of history for a flood. That also leaves a real flood unlimited after every
  probe has lost its disk, so I reverted it.

## The limit of 739 pps on real hosts

No baseline was involved. After a partition, the lab delivered its backlog at 147,300 pps for a flood of
45,000. That peak set `tolerated_pps` to 736. When the flood ended, eleven entries kept their shares and
the last one received all of it. Idle entries now keep their demand in the allocation. A backlog can still
inflate the peak.

## What remains assumed

An innocent limit is still possible in these cases:

- Legitimate traffic on a link doubles at or after the onset, and no other link loses it.
- Legitimate traffic forms a stage before the flood.
- No probe on the path of most of the traffic has 5 s of history, stored rates included (r1208).
- A link has no history, the victim's baseline is partial, and `observed_pps` exceeds the located flood.
- Legitimate traffic with under 60 s of history matches `observed_pps`, and no probe sees the flood double
  it (i70215482).

These limit too little:

- A first step after no traffic, level for 2.5 s before the first round, counts as baseline. Legitimate
  traffic that starts before a flood gives the same rates.
- So does a first step under a fifth of the peak that stays level for 5 s.
- A link without history stays minor below twice the victim's unexplained baseline (80175292, f70205016,
  f80879162). A factor of 1.5 for a link with a stored rise fixed f70205016, but 167338 then failed at one of
  8 timings. I did not find out why, and left it out.

## A steady link above the victim's baseline

A victim with a probed and an unprobed link measures too low a baseline. A steady link above that and
above a tenth of the peak was taken for a flood that earlier limits had dropped (i70169880, i81254998).

| Rule for a link without a rise | Those two seeds | Known seeds |
|---|---|---|
| Its baseline stands below a tenth of the victim's peak | Innocent limit in 16 of 16 timings | |
| It always stands | Pass at one timing each | `focused` 1341422 misses its deadline |
| It stands below half of the peak or of the offered total (chosen) | 0 of 16 | No new failure |

A unit test had required the first rule for a link with 30% of the peak. It now has 60%, and a new test
requires the opposite at 30%.
