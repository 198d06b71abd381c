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
