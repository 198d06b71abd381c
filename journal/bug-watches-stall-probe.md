# One member stalls another's probes for all victims

**Found by:** an independent tester (a model).

**Symptom:** 1,000 valid queries a second with 32 changing filters each used a whole core of a probe, got no `busy`, and
kept another victim's flood from being limited.

**Cause:** Each filter without a watch scans a minute of the rate table. Neither that work, the watch table nor a link's
lookup budget was charged to a requester.

**Fix:** Lookups name their requester. Each has a budget of scans, the largest holder yields in a full watch table, and
a requester leaves a tenth of the lookup budget to the others.

**Cost:** One victim alone can use only nine tenths of a link's lookup budget. Behind a manager of 0.4.0, all requesters
share one budget of scans.

**Test:** `RatesTest.RequesterWithTooManyFiltersGetsBusyAndYieldsItsWatches`,
`LookupBudgetTest.OneRequesterLeavesBytesForAnother`.
