# Tables and budgets on a busy link

**Problem:** The lab scales rates by 1,000, and its background never reaches a member's own hosts, so no test filled a table. At a real 2 Mpps all were
always full, and their consumers read "absent" as "zero". [The manual](../docs/probe-tables.md) has the resulting sizes.

## Profiles

| Option | Result |
|---|---|
| Larger tables alone | Rejected without a trial. 600,000 hosts fill any, and sampling alone leaves some hosts of 100 pps without a sample for 25 s |
| A flag for "may have been evicted" | Rejected. On a busy link it is set for nearly every quiet host, so no flood of a new vector would get a signature |
| **A bound on the unseen rate** | Chosen. It is 3 samples' weight, from the host's partition and the table's eviction threshold, over the learned time. It shrinks as the probe learns, and is 0 on a quiet link |

The bound does not cover a header value that a profile of ten samples lacks. A signature from such a profile therefore also needs a rise on the link.

## Flows

| Option | Result |
|---|---|
| Keep 60 s of every flow | 1.3 GB for 6 million connections at 1 Mpps, by calculation |
| Compress old generations to fingerprints | Rejected. They lose the sequence number, and one false proof in 200 samples would prevent a signature |
| A second table for hosts with an incident | Rejected. It lacks the seconds before the alert, which the first round uses |
| **5 s at the worst case, and "forgotten" beyond** | Chosen. Generations of up to 760,000 flows repeat an active flow every 4 s instead of four times a second |

Only the table of the victim's own link makes a sample forgotten. Anyone can fill the other links' tables with forged sources, and could otherwise disable all limits.

## Ceilings

| Option | Result |
|---|---|
| A rate sample that is 16 times as large | Rejected. Its entries are sorted on the event loop, and the error would only shrink with the cost |
| **Counts in hashed cells** | Chosen. No keys and no eviction, and a collision errs toward a higher ceiling |

## Measurements

`bifrost-bench ingest --repeats 1`, in Mpps per core. The commit before these changes and the one with them ran alternately, three times each, on a shared host.

| Case | Before | After | Cause of the difference |
|---|---|---|---|
| `probe_2m` | 85, 84, 83 | 76, 64, 65 | The host counter misses the cache, and takes 7% of the profile |
| `probe_45m` | 91, 102, 95 | 97, 81, 78 | Not profiled |
| `victim_45m` | 72, 62, 73 | 79, 76, 62 | |
| `hosting_2m` | 40, 40, 42 | 39, 40, 37 | |
| `victim_internal_acks_45m` | 58, 63, 62 | 33, 32, 35 | Its `link_rate_pps` is 45 million, so the budget now admits every forged flow |

The host counter now collects 32,768 cell indexes before it adds them, so that eight counts share a cache miss. That raised `probe_2m` from 63, 62 and 61 to 71, 72 and 67 (alternately, on a loaded host).
On a busier one, the runs ranged from 42 to 62 and showed no difference.
In `victim_internal_acks_45m`, the flow table's inserts take over half of the pipeline's time. Only a smaller budget, which forgets flows, would avoid them.

A victim's probe in the lab, with 1 Mpps in each direction, peaked at these resident sizes (one run of about 60 s each). An independent tester (a model) measured 735 MB before, in the first case.

| Hosts | Connections | Resident size | Cores |
|---|---|---|---|
| 60,000 | 300,000 | 729 to 817 MB | 0.32 to 0.38 |
| 60,000 | 600,000 | 1,041 MB | 0.35 |
| 600,000 | 3 million | 947 to 983 MB | 0.38 to 0.39 |
| 600,000 | 6 million | 1,005 MB | 0.37 |
