# A reloaded `never_limit_sources` is not applied while the entry's probe is down (open)

**How it showed.** Found by an independent tester (a model). The old rule still dropped the exempt packets after 70 s.

**Cause.** A rule stays until its replacement has evidence, which needs the probe.

**Fix.** Not tried.

**Test.** `OperatorSettingsTest.KnownIssueNewExemptionWaitsForTheEntrysProbe`.
