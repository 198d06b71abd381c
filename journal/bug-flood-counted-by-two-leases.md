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

**Rules in series.** A `fragment` rule inside a `udp` rule passed only its share, so the two passed 775 of 1,000 pps once the unfragmented packets
arrived in bursts. The inner rule now passes the outer one's rate, if the outer one receives 99% of its packets and no clients. A run on nftables
that ended with 780 was not repeated. **Test:** `UdpAndFragmentRulesPassToleratedRateOfBursts`.
