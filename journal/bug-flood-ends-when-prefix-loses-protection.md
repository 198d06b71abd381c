# The timeline ended a flood whose prefix had lost its protection

**Found by:** a tester (a model), with real routers.

**Symptom:** After a withdrawal of the prefix, the timeline had `flood_ended`, and `flooded` was false, while all 2,020 pps arrived.

**Cause:** Every member refused the rounds, so there was no verdict, which passed for the absence of a flood.

**Fix:** While the own member refuses, the offered rate is unknown, so no end is recorded. The incident is `flooded` until the victim's rate
falls below half of that of its named entries.

**Cost:** Such an incident does not close itself while the victim's clients alone exceed that half.

**Tests:** `RemovedPrefixTest.WithdrawalOfAPublishedPrefixEndsItsLimitsAndCounts`.
