# The inbound rate included what own rules drop

An independent tester (a model) traced 23 failed schedules to it. An entry on an unprobed link was never limited once
another entry had a rule.

**Cause.** `remove_limited_traffic` read the size of a view after it had replaced the viewed message. The rate was
scaled by 1, so the monitor kept choosing inbound probes.

**Fix.** A rate is scaled by the samples that it was measured with. The size is read first.

**Cost.** None measured.

**Test.** `MeasurementTest.RateLosesThePartThatRulesMatch`, and the schedule file `stale-sample-count`.
