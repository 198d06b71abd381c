# From alert to limit

**Partly superseded** by [one-trip.md](one-trip.md): the first order now travels with the query.

## Floor

In the benchmark's alliance the farthest entry is typically four hops from the victim, so nothing can
install its rule in less than 40 ms. The protocol needs more: a round trip to the farthest member
(80 ms), because only all answers together tell an ingress from a reentry, and then the order (40 ms).
That leaves 60 ms of the 180 ms target for sampling, lookups, signatures and the enforcer.

## Changes

Each row compares two builds alternately, three runs each, on an idle 32-core AMD EPYC VM, with
`bifrost-bench incident --labs 1 --fault-labs 0 --seed 101`. The "before" build had the change switched
off. The first row ran 80 incidents per run and the second 40.

| Change | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| No further rounds while limits take effect | 212 to 219 ms | 201 to 205 ms | 268 to 321 ms | 243 to 258 ms |
| A query's scope ends at its newest sample | 198 to 207 ms | 155 to 157 ms | 253 to 272 ms | 194 to 239 ms |

**Further rounds.** The victim's rate is an average over 2 s, so after a successful first round it
still showed a flood, and each incident ran several more large rounds. They competed with other
incidents' first rounds. If the named entries account for the samples, the next round now waits. I
expected this to be the large gain; it was 14 ms.

**Scope.** A CPU profile was flat, with no function of ours above 1%, so I logged the stages of the
first round instead. Evaluation took 6 ms, but the answers took 141 ms against a floor of 80. The
victim's probe returns only samples that are 50 ms old, so that no other probe has to wait for its
mirror delay. But a query that also asks for rates had a scope that ended at the present, and every
probe waited those 50 ms before it sent its summary. With the scope ending at the newest sample, the
answers take 94 ms.

The p50 is now 38 ms above the protocol's floor.

## Ideas not built

| Idea | Reason |
|---|---|
| Deciding on large entries from a small first batch | The measure is the last entry with 1%, which needs the full batch. Answers arrive within 14 ms of their floor, so a small batch could gain little even for large entries |
| A conditional order that travels with the query | It could save the 80 ms round trip. But an entry alone cannot know that it is a reentry, nor its fair share, so it would limit links that must not be limited |
| A smaller first round | See [evidence-test.md](evidence-test.md): with 2,048 samples, a 1% entry needs a second round one time in eight |

## Other measurements

- With all 20 alerts at the same instant, one run of 60 incidents before the scope change gave a p50 of
  300 ms and a p99 of 426 ms.
- On a machine with a load average of 30 from other work, the same benchmark gave a p50 of 411 ms. At a
  load of 165 most incidents missed an entry within the 3 s for which their floods lasted.
- The `baseline` commit has no incident benchmark, so there is no total against it.

## A miss with failing managers in 0.3.0

The lab with faults had a p99 of 5.90 s on seed 3754275539. Its first minute overlapped a test run, so I
repeated that seed on the idle machine: 3.06 s, still above the target of 3 s. Neither run broke a promise.
Version 0.1.0 had 1.40 s on another seed, which made 47 entries unreachable against 88 here. Three shorter
runs at `0a441f2` gave 1.23, 0.61 and 0.68 s, alternating with 1.24, 0.64 and 0.91 s for 0.2.0.

I did not run 0.2.0 on this seed, so seed and version cannot be told apart. The suspects are the overload
allowance, which adds up to 4 s to failure timeouts, and the longer wait for distant members in a first round.
One incident of the whole run lost only 88% of its flood; that is not diagnosed either.

## With the order in the query

The floor is now the one-way path, 40 ms. `bifrost-bench incident --labs 1 --fault-labs 0 --waves 2`, seeds 4201
to 4203, alternating on 32 idle cores. "After" has pings, protected summaries and deferred rounds, and other
changes of the same hour.

| | Before | After |
|---|---|---|
| p50 | 67, 66, 62 ms | 73, 62, 68 ms |
| Slowest of 40 | 146, 100, 113 ms | 137, 107, 127 ms |
| With `--background-destinations 1000000`, one run: p50 and slowest | 226, 475 ms | 77, 140 ms |

Only the dense case gains. On 12 cores the same burst had a p50 of 0.15 s. The medians of its stages were 8 ms
for sampling, 7 for labels, 1 for signing, 51 to 61 for the relays, 1 to 3 for the summary, 15 to 19 for the lookup,
7 to 12 for the evidence call and 3 to 6 for the enforcer. Each had a 90th percentile several times longer, so
the excess is time spent waiting for a core. The CPU profile is flat; `malloc` and `free` are about 12%.

Each incident ran seven alliance-wide rounds in its first 3 s, the second at once and with samples from before the
limits. If the first round's entries explain the flood and every member answered, the victim's next round now waits
1 s. Its own gain is not measured, and the lab's total CPU time did not fall (159 and 162 s before, 178 and 165 s
after). Deferring the uploads' rounds too limited a legitimate outbound link in
`TransitWithLegitimateUnprobedEdgeIsNotLimited`: 1 s after the limit, that link's count still had the flood and the
inbound count did not.
