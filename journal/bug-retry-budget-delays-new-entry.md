# A slow member off the flood's path delayed the limits of a new entry

**Found by** a tester, a model, in 0.5.0 before its release. With 40 incidents and one starved transit manager, floods on a second link of a healthy neighbor were limited 5 s apart, some not within 90 s.

**Cause.** After a round with lost answers, the [retry budget](round-pacing.md#one-retry-budget) and the backoff held back every round, also one with a new flood's samples. That repeats nothing.

**Fix.** A rise at the victim of an incident with a named entry earns three rounds that skip both, after 1, 4 and 7 s. An incident earns that at most three times at once, and then every 10 s.
On real daemons, all 40 rules took at most 3 s (one run).

**Cost.** In a congested alliance, up to 0.3 more rounds a second for an incident whose rate keeps rising. The overload benchmark was not run again.

**Not fixed.** An incident's first entry, or a flood that moves without a rise, still waits for the budget if its first round missed it.

**Test.** `SlowRoundTripTest.BusyMembersOffThePathDoNotDelayTheLimitsOfANewEntry`: 22 of 40 rules after 10 s without the fix.
