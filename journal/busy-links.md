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
