# `bifrost_unlimited_entries` was 0 while an unreachable ingress passed the flood

**How it showed.** Found by an independent tester (a model), after the ingress's manager stopped and its rule expired.

**Cause.** An entry without current evidence counted as one whose flood had ended.

**Fix.** An entry without a count is unlimited while the incident is flooded. Its own flood may have ended unobserved.

**Test.** `CurrentRatesTest.EntryOfUnreachableMemberCountsAsUnlimitedWhileTheFloodLasts`.
