# Charts showed an unknown rate, and the console a partly limited link, as facts

**How it showed.** Found by an independent tester (a model). Without probes, the chart fell to 0. It also included other
vectors. A link with one of two vectors limited was shown as limited, and a lift of one vector hid the other from
`bifrost_unlimited_entries`.

**Cause.** A point had only two numbers. The console and the gauge compared links, not vectors.

**Fix.** Points carry the unknown marks and the other vectors' rate, and the chart has gaps. Two gauges count the
incidents with unknown rates, and the dashboard hides those sums. NaN was rejected, because it would silence the shipped
rule `BifrostEntryNotLimited`. The console and the gauge check each ordered vector.

**Test.** `RateHistoryMarksUnknownRates`, `RatesOfAnInferredVectorOmitOtherTraffic`, `GaugesCountOpenIncidentsWithUnknownRates`,
`UnlimitedEntriesTest`. In a browser: `test_rates_without_probes_are_unknown`, `test_link_is_limited_only_once_every_vector_has_a_rule`.
