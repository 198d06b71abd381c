# Rates counted every pass of a loop beside an unprobed link

**Found by** a developer (a model). A flood of 500 pps had a `delivered_pps` of about 5,500.

**Cause:** The counts of the member's inbound links replaced the victim's count only if all of them had a probe.

**Fix:** Those counts always apply. The samples that match none of these links add their fraction of the victim's count.

**Remaining:** A packet that itself enters on the unprobed link still counts at every pass. No probe has a count of those packets alone
(`KnownIssueRatesCountEveryPassOfAnUnprobedEntry`).

**Test:** `RoutingLoopTest.RatesCountOnePassBesideAnUnprobedLink`.
