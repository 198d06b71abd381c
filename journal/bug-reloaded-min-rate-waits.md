# A reloaded `min_rate_pps` waits for the next renewal (open)

**How it showed.** Found by an independent tester (a model). A rule kept its lower rate for up to 20 s.

**Cause.** A reload sends only terminations and stricter modes to the enforcers.

**Fix.** Not tried.

**Test.** `ReloadTest.KnownIssueHigherMinRateWaitsForTheNextRenewal`.
