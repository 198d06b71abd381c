# Offered rates were too low, doubled, or 0 when unknown

Found by an independent tester (a model) in the console. The CLI and the reports had the same figures.

| Symptom | Cause | Fix |
|---|---|---|
| 2.4 instead of 3.3 kpps after a lift | The total was capped by the victim's peak or the limited links' sum | The cap is at least the sum of all entries |
| "0 pps" with a frozen probe | A missing count became 0 | New fields `offered_unknown` and `delivered_unknown`. A null rate would break existing clients |
| Twice the SYN rate under an inferred `tcp_syn` | The counts covered every vector | The view subtracts the other vectors, by the link's count or the samples |

**What remains.** The chart and the peak include all vectors. Later fixes kept the tolerated rate after a lift, and marked unknown
rates in the chart and the gauges (`ToleratedRateStaysAfterALift`, `RateHistoryMarksUnknownRates`, `GaugesCountOpenIncidentsWithUnknownRates`).

**Failed attempt.** The delivered rate was first unknown only if no probe answered, but those of idle links still do.
It is now unknown if the measurement is incomplete and the victim's member has a gap. That includes a failed probe on the
victim's own link, although the inbound probes may then count all of its traffic.

**Test.** `CurrentRatesTest.*`, `test_read_only_user_sees_failures`, `test_rates_without_probes_are_unknown`.
