# An early limit hit a customer link that only returned the flood

**Found by** an independent tester (a model), on real daemons, before any release.

**Symptom.** The victim's second customer link, which only looped the flood back, was limited and named. The trigger was a stalled mirror on the member's upstream link, or a queue of 3 s before the victim.

**Cause.** To [shorten the slowest incidents](critical-path.md), the victim's member limited its own customer links from the query, once its other links had no match. That took absence for proof, although the search did not cover the delay. Only the requester has the neighbor's outbound match.

**Fix.** The change is undone, so those links await the round again. Checking the mirrors' silences would have covered only the first trigger.

**Cost.** An incident with such an entry is limited up to about 0.1 s later.

**Test.** `OwnCustomerLimitTest.OnlyInboundMatchAwaitsTheOtherMembers`.
