# A flood that matched two leases was counted twice

Found by an independent tester (a model). Shares of `tolerated_pps` and `capacity_pps` are fractions of the sum of all
leases' counts, and that sum had the common packets twice.

| Case | Symptom | Test |
|---|---|---|
| A fallback downstream of an entry in `dry_run` or `manual` | 503 of 1,000 pps passed, and a flood of 4,000 pps had a peak of 7,200 | `FallbackTest.PassesItsShareOfToleratedRate`, `PassesCapacity` |
| A `udp` and a `fragment` rule on one link | 572 of 1,000 pps passed, and 2,000 pps were reported as 3,510 | `OverlappingLimitsTest.FragmentsOfUdpFloodCountOnce`, `PlainUdpRulePassesShareOfDnsFlood` |
| An outbound limit downstream of another entry | 600 to 1,125 of 2,000 pps passed. The outbound rule also lacked the upstream rule's share | `OverlappingLimitsTest.OutboundLimitPassesShareOfTransit` |

**Fix.** `measure_overlaps` takes from the samples which fraction of a limit's packets another limit counts, and the sums
omit that fraction. A rule also gets the shares of the floods that must pass it after another rule. Taking the larger of
two counts would be simpler, but would pass twice the tolerated rate if the fragments are not UDP.

**Cost.** One more pass over the evidence window for each limit that has transit or an overlapping vector. A FlowSpec router
applies only the first matching route, so its overlapping rules still divide the rate as if their floods were separate.

**Remaining.** Two rules in series can still pass less than the wider one's rate: 780 of 1,000 pps at the end of one run on
nftables.

**Expected failure.** `KnownIssueUdpAndFragmentRulesPassLessThanToleratedRate` passes 775 of 1,000 pps once the unfragmented packets
arrive in bursts. Whether the run on nftables had that cause is unknown.
