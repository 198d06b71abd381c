# What the slowest limits wait for

## Problem

At 40 networks, the slowest limit took three times its propagation time. In the burst at 1,000 networks, it took 25 to 150 times. All runs here are on one VM with 32 cores,
whose steal time varied between 0 and 9 cores, so single runs show only large differences.

## Forty networks

In one run of 01416e2c, the six slowest of 40 incidents took 0.09 to 0.12 s. In five of them, all other entries had their rules after 0.07 s. In all six, the last entry was a customer link of the
victim's own member. Such a link may return the victim's packets, so it was left to the driver, which waits for the farthest member's answer. The member's other links
can tell the same after one lookup: a returned packet has arrived on one of them before. An unprobed link or an unknown sample still leaves the decision to the driver.

Before a query left, the victim spent 8 ms on sampling and 10 ms on labels. Search trees of packets, header fields that were read twice per step, and copies of the batch were most of the latter.

## The burst

Every CPU is busy from the first alert, and a runnable manager gets 2 to 5% of a core. A limit therefore takes the CPU time on its path times about 30, and
the victim's labels were the largest part of that path. The two slowest incidents had [another cause](bug-limits-after-a-late-probe.md).

A member with few links also asked each probe for a summary before the lookup. A forwarded query's flood crosses at least two of its links, so the summaries spared about one lookup in three.

## Each change alone

| Change | Measured on | Before | After |
|---|---|---|---|
| Labels: hashes instead of trees, each field read once | `label_samples` on 4,096 synthetic samples of three vectors, three alternating runs | 5.9 to 7.5 ms | 2.2 to 3.3 ms |
| The same, with fewer copies of the batch | The median "labelling" in the log at 40 networks, three runs each | 10.4 to 11.4 ms | 5.9 to 7.1 ms |
| The victim's member decides on its customer links ([undone](bug-early-limit-on-returning-customer-link.md)) | Seed 4402, without a separate build: the longest time from an incident's second last rule to its last, among a run's two slowest incidents | 102 and 123 ms | 1 to 9 ms |
| No summaries at a member with up to four links | 250 networks and 25 alerts on 8 cores, slowest limit, one run. The rest of the VM was idle only afterward, so this proves no gain | 1.4 s | 0.8 s |
| The two fixes for a late probe | Unit tests only | | |

Not kept:

| Attempt | Result |
|---|---|
| In a burst, the unsigned survey waits up to 2.5 s, and summaries that no limit needs 1.2 s | Seed 61001, one run each: the median stayed at 1.4 s, and the slowest fell from 3.6 to 2.7 s. Both would also delay the results of alliances whose CPUs are idle, and a manager's overload allowance was mostly 0 in this burst, so it cannot select them |
| Higher `malloc` thresholds for `mmap` and trimming, which take 3.5% of the probes' time | The stage times and the names of the 250 networks did not change |
| Fewer samples to fewer members | Not built. The [first look](sequential-looks.md) has already cut the burst's bytes to a third, and its CPU time is in the messages |

## Where the time goes now

"Now" is about commit d21c5e75, which also has that day's changes to probes and to admission.

| `bifrost-bench incident --waves 2`: limited, p50 and slowest | 923a3717 | 01416e2c | Now |
|---|---|---|---|
| Seed 4401 | 0.080, 0.13 s | 0.070, 0.12 s | |
| Seed 4402 | 0.105, 0.45 s and 0.093, 0.20 s, both with 4 cores of steal time | 0.077, 0.20 s | 0.068, 0.095 s and 0.071, 0.15 s |
| Seed 4403 | | 0.069, 0.12 s | |
| Seed 4404 | 0.066, 0.14 s | | 0.076, 0.16 s |
| Seed 4403, with failing managers | 0.081, 0.14 s | | 0.073, 0.13 s |

The fixes between 923a3717 and 01416e2c made nothing measurably slower. The differences between all three are within the VM's noise.

| Seconds from the alert | 40 networks, seed 4402: 50% | 90% | Last | Burst, seed 61003: 50% | 90% | Last | Burst, seed 61002: 50% | 90% | Last |
|---|---|---|---|---|---|---|---|---|---|
| Propagation to the farthest entry, the limit at 40 networks | 0.04 | 0.05 | 0.05 | 0.05 | 0.05 | 0.05 | 0.05 | 0.05 | 0.05 |
| Sampling alone | 0.008 | 0.013 | 0.020 | 0.18 | 0.39 | 0.58 | 0.39 | 0.94 | 2.0 |
| Labelling alone | 0.006 | 0.008 | 0.010 | 0.13 | 0.36 | 0.60 | 0.28 | 0.50 | 0.76 |
| First rule | 0.035 | 0.045 | 0.060 | 0.57 | 1.1 | 1.5 | 1.0 | 1.9 | 6.1 |
| Last rule | 0.068 | 0.077 | 0.095 | 1.0 | 1.7 | 2.3 | 1.8 | 3.2 | 6.2 |
| All entries named | 0.14 | 0.17 | 0.18 | 2.7 | 3.1 | 5.6 | 3.5 | 4.7 | Over 6.2 |
| Last rule with 923a3717 | See above | | | 2.4 | 3.4 | 4.3 | 2.1 | 3.0 | 3.7 |

The 40 networks' columns are the better of the two runs. The bursts ended 6 s after their last alert. By then, at least one incident was not fully named with seed 61002, and in each run of 923a3717.
Its run of seed 61003 lost 10% of the CPU time to the host, and the others 1 to 4%. One profiled run of 01416e2c, on seed 61001 with about 15%, took 3.1 s at the median and 15 s at most.

| Burst, seed 61003: seconds of all processes in the 2.6 s until 90% | Computing | Sending | Disk | Waiting for a CPU |
|---|---|---|---|---|
| 2,000 managers | 30 | 4.2 | 0 | 843 |
| 5,000 probes | 26 | 1.4 | 0 | 801 |
| 1,000 enforcers | 1.2 | 0.2 | 0 | 45 |
| The lab's routers and clients | 11 | | | 121 |

At 40 networks, an incident takes 0.78 s of the managers' CPU time and 0.69 s of the probes', with their idle load. In a profile of 01416e2c on 8 cores, the managers spent 15% of theirs on the lab's
polls, 11% in drivers, 12% in TLS, 8% in `send` and 5% in signature checks.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| Burst, 1 s | The work does not fit into a second | Before the alerts, 11 of the 32 cores are busy. Managers and probes then add about 0.4 s of CPU time per incident, so 100 need 2 s of the other cores. No function of the product has 2% |
| | A round without samples | In the two slowest incidents of seed 61002, the victim's measurement took 1.7 and 2 s and had no samples, presumably after its probes' timeout of 1 s. The empty round then took 2.5 to 2.9 s, and the next one waited for it. **Open**; it should measure again at once |
| 40 networks, 0.08 s | The longest path leaves 30 ms | The victim takes 14 ms before its query leaves. In the slowest incidents, the alert's acknowledgment took 22 to 35 ms instead of 4, and all entries were late together. The cause of that is not diagnosed |
| | An entry near 3% can need the second look | That costs a round trip to the farthest member, 0.1 s |
