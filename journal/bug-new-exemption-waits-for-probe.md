# A reloaded `never_limit_sources` was not applied while the entry's probe was down

**How it showed.** Found by an independent tester (a model). The old rule still dropped the exempt packets after 70 s.

**Cause.** A rule stays until its replacement has evidence, which needs the probe.

**Fix.** A lease that only adds exempt sources to a live one needs no evidence, because the requester could renew the wider one
without any. An ingress of 0.4.0 still needs its probe, and so does the removal of an exemption.

**Regression.** Another tester (a model) lost the limit at such an ingress. The retries of the refused order made the
victim ignore every report, and so the drops that keep a rule. Drops now count regardless, and that release gets no such
order (`OperatorSettingsTest.DropsKeepTheRuleWhileItsReplacementIsRefused`, `MemberOfRelease040GetsNoReplacementWithoutEvidence`).

**Test.** `OperatorSettingsTest.NewExemptionAppliesWithoutTheEntrysProbe`.
