# The flood test: onsets and baselines

**Superseded** by [decision-core.md](decision-core.md) and [ceilings.md](ceilings.md). Release 0.4.0 has no onsets or
baselines; [decision-baseline.md](decision-baseline.md) compares the two designs.

## Problem

Legitimate packets match truly. Once limits work they are most of the samples, so the evidence test
confirms every link that sends any. Only the comparison with a baseline protects those links. Every
innocent limit that I investigated came from a wrong or missing baseline or a wrong path, and none
from a false match.

## Counting noise

A link was simulated at a constant Poisson rate, with a baseline from 3 s and a current rate from 2 s,
100,000 times for each rate (`FloodTest.CountingNoiseIsNotExcess`).

| Rate | "Rate above twice the baseline" | Lower bound above twice the upper bound |
|---|---|---|
| 1 pps | 21,776 false floods | 0 |
| 2 pps | 13,325 | 0 |
| 5 pps | 4,297 | 0 |
| 20 pps | 32 | 0 |

A production probe samples its rate table, so its counts are this small at much higher rates.

## Finding the onset

| Attempt | What went wrong |
|---|---|
| Noise allowance from the lower rate | Steady Poisson traffic of 10 pps showed an onset in 6 of 200 histories. With the allowance from the higher rate, 0 |
| Walk back to the lowest plateau, to include ramps and earlier stages | A lab of 200 networks limited a legitimate link: its traffic had started unevenly 10 s before the flood, and that start was taken for the ramp |
| Stop at steady traffic | An overloaded lab delivered legitimate packets in bursts, so nothing was steady: 2 innocent limits in 80 incidents |
| Below 5% of the peak, continue only while the rate keeps rising | **Chosen.** A real first stage under 5% counts as baseline |

## Missing history

The starting rule was a baseline of zero for a probe without history. These cases each limited a
legitimate link in a unit test or a simulated fault schedule:

| Case | Fix |
|---|---|
| The legitimate link's probe restarted | The victim's baseline bounds it |
| The victim's probe restarted, or the victim has only sFlow | The onset comes from the entries' own histories, at the cost of one round |
| A replica took over before the stored profile reached it | The driver's report carries the profile |
| The flood's own probes were down, and the legitimate traffic was all that could be seen | Steady traffic is not a flood |
| Only some of the victim's inbound probes answered | That baseline is marked as partial and not used as an upper bound |
| The victim's probe was not connected yet, and an exit link with only flood on it stood in for it | That baseline is partial too, and a baseline of zero never overrules a small link's own |

The first fix has a price. An entry without history is missed if it is smaller than twice all of the
victim's legitimate traffic: 7 of 4,000 schedules. Subtracting the other links' known baselines, as
far as the victim's own samples confirm them, fixed all 7.

## Baselines that contain the flood

A probe counts before the limit. After a close and a new alert, the victim sees a new onset, but the
entry's rate before that onset is the flood itself, and nothing was limited. A new incident now takes
the onset of one that has just been closed, and a link baseline far above the victim's is discarded.

Storing the onset as wall time had the same effect after a clock step: links with a baseline of 0 to
5 pps got limits of 54 and 63 pps. A driver that starts from the disk now finds the onset again.

## One onset, chosen once

Release 0.1.0 still limited four innocent links and set seven limits at the flood's own rate in 200,000
schedules, and about 30 of its missed deadlines had the same origin. The profiler took the onset from
whichever history answered first and never looked again. That history was often short (a restarted
probe), partial (a manager that had not connected to every probe yet) or shaped by the limits. It then
showed the flood's second stage or the expiry of the limits, and everything earlier became baseline.

| Option | Result |
|---|---|
| Name a link only if its own history shows the rise | Rejected. An entry whose probe lost its disk could never be limited, although the victim's rise proves that its 1,000 pps are not part of a baseline of 50 |
| Send each link's whole history, and analyze the sum | Not built. It is 900 values per link and round, and one restarted probe truncates the sum |
| Take the earliest rise of any link | Rejected. The start of a small legitimate link would become the onset |
| Each probe always reports its own rise, in two numbers. Each round looks for a flood inside the baselines, and moves the onset to it | **Chosen.** A late onset only raises baselines, so the first choice errs on the safe side, and later ones need evidence |

The onset moves at most four times per driver, because each move costs a round and a member could
invent them. A move that lowers the baseline raises the profile's revision. `supersedes()` is the one
place that ranks profiles, for the catalog, the profiler and the driver.

The innocent limits had four different causes:

| Seed | Cause | Rule now |
|---|---|---|
| 110249 | Without an onset, the baseline was a complete zero | It is unknown: a link without history needs 10% of the peak |
| 75186 | An isolated replica measured a peak of 56 pps behind its peer's limit, so 10% of it was nothing | That peak includes what the links offer |
| 167519 | A customer link that carried only a detour gave a "complete" baseline of 1 pps, which overruled the links' own | Every customer probe must have answered. A small link's baseline is overruled only if its own history rose |
| 107072 | An outbound link's peak was transit, but samples from after the limit attributed it to the unprobed edge | An outbound entry counts only with what was delivered |

A later campaign found a fifth, in seed 730015. The victim's probes saw 5 pps, the flood's member was
silent, and a steady link of 22 pps counted as most of the flood. A steady link is now named only if
the alert states a rate that it helps to explain.

In focused seed 6320623, the victim's probe had just restarted and showed no traffic yet, so an exit
link's 3 pps counted as the complete baseline, and the victim's own link was limited. Traffic at a probe
that did not measure the baseline now makes it partial again.

An onset can also be too early. In seed 1079261 a restarted manager had reached one probe, which
carried 80 of 650 pps, and there the start of legitimate traffic looked like a first stage. A partial
history that saw less than half of the flood now yields to the links' later onset.

## Rates across a restart

If every probe on a flood's path has restarted, each sees steady traffic, exactly as with a false
alert. I first argued that no implementation could limit such a flood. That is true only if the disks
are lost: one power loss of the victim's probe was enough to leave a flood unlimited for ever.

| Option | Result |
|---|---|
| Believe any alert while histories are short | Rejected. A false alert and a restart would limit the largest legitimate link |
| Restore the rate table | Rejected. No clock relates two boots, and the last seconds are lost, so a baseline could come from before the legitimate traffic began |
| Store coarse rates, and use only their order | **Chosen.** They prove a rise and date it at the restart, only if no probe saw the rise itself |

Dating at the restart caused a new fault: a probe that had restarted a little earlier reported the
flood as its baseline. The onset now has an error, and a history that starts within it is no baseline.
I also used the stored rate before the rise as a named link's baseline. A slice of several seconds
includes some of the flood, and a link without legitimate traffic got a limit of 57 pps.
The victim's stored rates also corroborate a single member's onset, which 60 s of steady history at the
victim otherwise overrule (focused seed 3070342).

## Each change's own gain

I replayed the 73 schedules that had failed for a cause in this area, at `124ecc5`, with one change
turned off at a time. Two failed with all changes on and are not counted. Most schedules are now
protected by several changes, so the column sums to less than 71.

| Change turned off | Schedules that fail again |
|---|---|
| Stored rates | 9 |
| Outbound links report their rise, which shows unprobed entries | 5 |
| The onset moves earlier | 5 |
| A detour counts once in the peak | 4 |
| No baseline from within the onset's error | 3 |
| The rise on a named link is flood | 3 |
| A baseline without an onset is unknown | 1, an innocent link |
| A rise after the first limit is not the onset | 1 |
| Steady traffic stays legitimate when its probes restart | 0; only a unit test fails |
| A partial baseline becomes complete when the missing probes show no traffic | 0; only a unit test fails |
| A transit link without history may carry the whole baseline | 0; only a unit test fails |
| One second of history is no baseline | 0 |
| Only a link that rose has its baseline overruled | 0 |

Two attempts were wrong. Applying the transit link's bound to naming too hid unprobed entries of 65 to
80 pps, because naming tests only the entry's own part. Bounding an outbound link's known baseline by
the victim's unexplained baseline fixed two schedules, but let other members' figures overrule the
link's own history. The link is now compared as a whole when no flood is in transit on it.

## Alerts in the flood's first half second

The fault campaigns send every alert at least 3 s after the flood starts, so they missed this. Of 4,000
scenarios without faults whose alert comes within 0.6 s, 35 limited an innocent link.

| Cause | Fix |
|---|---|
| The peak has barely doubled. A second that was not significantly below half of it counted as a pulse, so noise moved the onset to the start of the history | A pulse must reach half of the peak |
| My rule that one second of history is no baseline then cut the baseline to 5% of the peak | Removed; it had fixed no schedule by itself |
| Steady traffic matched `observed_pps` by chance, before the flood showed | It waits 1 s for a rise |

Together these left 3 of the 35; I did not measure them separately. Seed 422030 (a limit of 53 pps,
against a bound of 16) and focused seed 4141121 (a missed deadline) failed again afterward, and are not
diagnosed.

One of the three came from comparing an outbound link as a whole, and is fixed: the entry's own rate
must be 1.5 times the link's baseline. Two still limit an innocent outbound link although its own
baseline is known. In one, legitimate traffic is 2 s older than a flood of identical packets and the
victim's baseline is zero. In the other, the alert sets both `observed_pps` and `tolerated_pps`.

## What came next

These rules had grown into special cases that caused each other's failures.
[onset-model.md](onset-model.md) replaces them, and lists what remains assumed.

## Floods that do not double the rate

Each link's own rise is now reported, so a link that goes from 0 to 500 pps beside a baseline of 1,000
could be named. I did not do that. The same rates result when a new legitimate sender starts, and no
figure that a probe has separates the two. Only the operator knows whether 50% more is harmful.
`tolerated_pps` cannot carry that decision, because alerts that already set it would start to limit
more. A narrower vector or port remains the way to make such a flood double its own baseline.

## Legitimate traffic that starts with the flood

New traffic cannot be told from the flood, for the same reason. Rerouted traffic can, and a flood
that congests a link makes rerouting likely: it is missing on another edge link. The missing rate is
now added to the tolerated excess. In `ReroutedLegitimateTrafficIsNotLimited`, 400 pps change links
ten times during a flood and are never limited; without the change the test fails.

My first version summed every link's difference from its baseline. Counting noise then hid an entry
with 2% of the flood in the first round. Only a fall beyond 3 standard deviations counts now, and a
member cannot claim to miss what the other members' links still carry. That left the first 200 ms
after a reroute, when the new link has an excess and the fall is not yet significant. So a small rise
must be 1.5 s old.

## Legitimate packets lost

The benchmark loses about 8.6% of legitimate packets. In its scenarios 8.8% of them enter on the same
link as the flood's smallest entry, with the same port and length, and a rule drops both kinds alike.
Links that carry only legitimate traffic lose nothing. Matching on source prefixes would separate the
two in the lab, but a sender of spoofed packets chooses those freely, so I did not add it.
