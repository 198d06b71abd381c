# Drivers that stall or lose their work

**Partly superseded** by [decision-core.md](decision-core.md), which removed vector inference, onsets and baselines.

About a fifth of the 168 schedules that failed at 0.1.0 had a driver that was alive and did nothing
useful. There were three causes. Each fix is listed with the seeds that it repaired.

## A vector that is never inferred

The incident shows `any` and zero rounds to the end. The alert had no vector, its first attempt timed
out or was lost with a disk, and that attempt's limits worked. The second incident then saw only
legitimate samples and waited for a flood.

| Option | Verdict |
|---|---|
| Store the vector before ordering a limit | Adds a disk write to the critical path, and helps neither a lost disk nor a duplicate at another replica. Not built |
| Fall back to `any` after a timeout | Also limits legitimate protocols on the entry links. Not built |
| Take the vector from the leases that members report | **Chosen.** Fixed 113553, 122931, 126144, 145898, 153098, 91333, 93829, 139112, 196547, 69060, 77317, 77969, 165743, 173401, 168455 and 196412 |

A member could report an invented lease to fix a wrong vector. So leases count only if a flood is on
record, the victim receives under three times its baseline, and the lease's link offers over twice its
limit. Where the enforcer is down and reports no lease (155807), [link samples](hidden-entries.md) serve.

In 155956 the flood bypassed the victim's working probes, and uploads were not sent while the vector
was pending. They are now sent without being consumed, so that other members can date the onset. That
broke focused seeds 1421168 and 1070902: the rounds gave the victim a baseline but no peak, and the
inference required a zero baseline or a peak. An onset now suffices.

## A round that spans a pause

After a successful round the driver waits half of the round's duration for its limits. A manager that
was frozen for 90 s in its first round therefore waited 45 s (28475, 42457, 48225, 51082, 61371, 90659,
156723, 170213). Capping that wait would have fixed the seeds, but the resumed driver would still act
on 90 s old rates and could displace the replica that had taken over. Instead, a driver that finds its
own last report overdue by the takeover timeout becomes a standby. Any resumed replica stays one for 0.5 s,
because the driver seems dead until the queued heartbeats have been read (focused 31102).

## Takeovers that lose work

| Cause | Fix |
|---|---|
| A poll of the victim's rate asks only the probes with traffic. One dead probe failed it, and the driver called itself impaired | Only a survey of all probes can do that |
| A restarted replica drove before the first report arrived, won by rank, and had no findings (50706, 95417) | It waits 1.25 s, and a driver without a completed round yields. After a restart of all replicas this costs 1.25 s |
| An alert that had waited at a frozen replica outranked its working duplicate, whose driver was destroyed (347850, focused 25576 and 5000954) | The driver moves to the new primary. Moving drivers without a completed round too was dropped: a replica that was catching up then ordered under its own identifier |
| A driver that is suspended by a long catch-up kept reporting that it was healthy | It reports itself impaired after 4 s |
| A resumed replica refused an alert as isolated and then accepted its retry. The incident stayed suspended (605713) | Accepting an alert resumes it |

The driver also waited for each measurement of the victim, up to 2 s with frozen probes, while uploads
or link samples were ready to be sent (476481). Polls now run beside the rounds, and other
rounds wait at most 250 ms for the victim's samples.

## The 40-network seed 1003

On running daemons three entries missed the 10 s deadline. The simulator reproduced it in 1 of 3
timings. The victim's own probe and the inbound probe on those entries' path were down, so only uploads
showed them. Uploads got a small round every 5 s, because some probe of the victim still answered. They
now follow the urgent schedule whenever traffic bypasses the victim's probes. With that and the
suspects of [hidden-entries.md](hidden-entries.md), 12 of 12 timings pass; the two were not measured
apart.

## A resumed probe's backlog

In focused seed 3062074 the victim's probe resumed after 72 s. Its first samples stood for the whole
backlog and were expired upstream, so they made the entry a boundary and outweighed the later samples
for 8 s. The tally now drops that round when current samples follow. The driver once cleared the whole tally
too; a unit test written later passed without that, so it was removed. Refusing such samples was rejected,
because a probe that always lags would then name nothing.

## A late alert without a vector

In focused seed 4141121 the client spends 4.5 s at an isolated replica, and a frozen probe then makes
each round take 1 s: two to infer the vector, and two more for the new driver's onset and baselines.
Two changes were tried: inferring from uploads without waiting for a measurement, and passing the
links' onset to the new driver. Each alone left 3 of 8 timings failing; together they left none.
Passing the onset was then removed, and the seed was [fixed otherwise](round-latency.md). It made the new driver skip the victim's
own history, and an alert 0.1 s after a flood's start limited two legitimate links in 1 of 24 timings.
