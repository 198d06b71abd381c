# The baseline commit

The tag `baseline` is ff2c0984dfdb835f496991bee7dc575d09131a57, the first commit on which `scripts/demo`
passed. Later versions are measured against it.

One run of the demo on a 32-core AMD EPYC virtual machine whose load average was 44 from other work:

| Figure | Value |
|---|---|
| Networks, probes | 40, 600 |
| Entries found | 12 of 12, and no innocent one |
| Last entry named, limited | 0.29 s, 0.40 s after the alert |
| Victim's rate before, after | 44,943 pps, 428 pps |
| Flood removed, legitimate packets lost | 99.5%, 8.6% |
| Memory (PSS of all processes) | 1.9 GiB |
| CPU | 2.1 cores: probes 1.23, managers 0.52, routers 0.34 |

This commit is not a naive first version. It already has the VAES hash, batched complete recursion
and the ring of recent samples, because the wire schema was designed for the final targets. The gain
of each of those is measured in its own entry, against an alternative that is still in the tree.

## Comparison with 2c22c66

Three alternating runs of each commit, without warm-up, on an otherwise idle 32-core AMD EPYC VM.
Every run is listed.

```sh
bifrost-lab generate --networks 40 --probes 600 --incidents 20 --duration-s 20 --seed 7319 >scenario.json
bifrost-lab run scenario.json --directory "$(mktemp -d)/lab" --json
```

| Measurement | `baseline`, runs 1 to 3 | 2c22c66, runs 1 to 3 | Ratio of medians |
|---|---|---|---|
| Limited, p50 | 0.226, 0.217, 0.231 s | 0.151, 0.149, 0.152 s | 0.67 |
| Limited, p99 | 0.274, 0.270, 0.279 s | 0.189, 0.168, 0.171 s | 0.62 |
| Named, p50 | 0.184, 0.188, 0.187 s | 0.131, 0.131, 0.131 s | 0.70 |
| Named, p99 | 0.251, 0.230, 0.239 s | 0.172, 0.153, 0.138 s | 0.64 |
| Innocent limits | 0, 0, 0 | 0, 0, 0 | |
| Violations | 0, 0, 0 | 0, 0, 0 | |

With 20 incidents, p99 is the maximum. Each commit used its own generator and checker, and both changed
in between, so the scenarios share options and seed but may not be identical. The reports of 2c22c66
count 0, 1 and 1 false matches in 134, 134 and 132 traced packets; the baseline's have no such total.

Each run of 2c22c66 was followed by `bifrost-bench trace --json --runs 1 --phase-s 4`, which was not run
on the baseline. No answer was wrong.

| Seed | Samples/s | Classic recursion | Ratio | One manager's CPU at 5,000 samples/s |
|---|---|---|---|---|
| 787991015 | 653,000 | 3,140 | 208 | 2.9% of a core |
| 263499431 | 640,100 | 3,505 | 183 | 2.6% |
| 1272730566 | 668,500 | 3,759 | 178 | 3.2% |

Before upload coalescing, separate runs with seed 11 had medians of 676,000 samples/s (551,000 to
684,000) and 3,850 for classic recursion, and that manager used 7.4 to 8.6% of a core. The new median
throughput is 3% lower, within that range. The ratio rose only because classic recursion measured slower.

## Comparison with 51f7190

The same method with seed 8431, after the rewrite of baselines and rerouting. No run had a violation.

| Measurement | `baseline`, runs 1 to 3 | 51f7190, runs 1 to 3 | Ratio of medians |
|---|---|---|---|
| Limited, p50 | 0.214, 0.233, 0.210 s | 0.152, 0.154, 0.158 s | 0.72 |
| Limited, p99 | 0.260, 0.263, 0.295 s | 0.174, 0.174, 0.198 s | 0.66 |
| Named, p50 | 0.178, 0.188, 0.180 s | 0.132, 0.131, 0.133 s | 0.73 |
| Named, p99 | 0.241, 0.232, 0.248 s | 0.154, 0.152, 0.171 s | 0.64 |

Each run of 51f7190 was followed by `bifrost-bench incident --labs 1 --fault-labs 1 --waves 2`, which has
40 incidents per lab, so its p99 is the maximum. None had an innocent limit or missed an entry.

| Measurement | Runs 1 to 3 |
|---|---|
| Limited, p50 | 0.145, 0.170, 0.153 s |
| Limited, p99 | 0.189, 0.205, 0.209 s |
| Limited with failing managers, p99 | 1.37, 0.68, 1.39 s |
| Flood removed | 99.4% in each |
