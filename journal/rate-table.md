# Rates for a filter that nobody has asked about yet

**Partly superseded** by [ceilings.md](ceilings.md), which replaced the baselines. The table now keeps 60 s.

## Problem

The first round decides on limits, so it needs each link's offered rate and baseline for a filter that
the probe has never seen. The flood may be one second old, and its victim may share a /24 with another
victim. An understated baseline limits a legitimate link; an understated offered rate delays a limit.

## Options

Only the last was built. The others fail a requirement by arithmetic.

| Option | Problem |
|---|---|
| Counters per /24 and vector, per second | A flood of 45,000 packets/s on one host becomes the baseline of its neighbor. The last complete second may hold almost none of a flood that is one second old |
| Count exactly from the first query | No baseline, and the first round has no rate |
| 256 uniformly sampled packets a second | Beside 45,000 packets/s each stands for 176, so 10 s of a legitimate 40 packets/s have no sample one time in ten |
| Weighted entries per host and vector, reduced by priority sampling | Chosen |

The capture thread picks about 3,000 packets per 250 ms by geometric skips and does not touch the rest.
The event loop combines them per host and vector. A flood on one host then costs one entry, and up to
12,000 packets/s and 1,024 destinations per slice the table is exact. Each entry keeps the ports and
length of one of its packets, chosen uniformly, which makes a narrowed filter's estimate unbiased but
coarse: three slices give three draws. Rules are narrowed only where nearly all samples agree, and the
exact counter takes over within 2 s.

## The baseline

A mean over 30 s reports 200 packets/s that began 3 s before the onset as 17. Its link would have an
excess and be limited. The highest of the means over 1, 3 and 10 s gives 200 ± 5 in the same case. The
maximum is biased upward, which is the safe side. The longest window is 10 s so that an earlier flood
on the same victim leaves the baseline soon.

`tests/unit/probe/rates_test.cc` holds the cases. Beside a neighbor's 45,000 packets/s, the first report
for a flood of 3,040 packets/s that is one second old is within 13%, and its baseline of 40 lies
between 30 and 80.
