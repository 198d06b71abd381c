# A reloaded `min_rate_pps` waited for the next renewal

**How it showed.** Found by an independent tester (a model). A rule kept its lower rate for up to 20 s.

**Cause.** A reload sent only terminations and stricter modes to the enforcers.

**Fix.** It also sends the lowest rate. An enforcer of 0.4.0 ignores that command.

**What remains.** A rule does not store its requested rate, so after an enforcer's restart a lower minimum waits for the
renewal (`ReloadTest.KnownIssueLowerMinRateWaitsForTheRenewalOfARestoredLease`).

**Test.** `ReloadTest.MinRateAppliesAtOnce`.
