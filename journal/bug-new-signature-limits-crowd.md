# A new signature got a crowd's links limited

**Found by:** the gated schedule `degraded` 220502992, which broke L2 on two links.

**Cause:** Until a new signature has been counted, a plain rule's drops of it seem to belong to the rest of its vector. `defer_rate_tests` therefore keeps that rest
outside the flood for a round, if it was before. But the gate clears that flag of a crowd above the budget, and sets `may_be_crowd` instead. The crowd then lost both flags for a round.

**Fix:** A possible crowd is deferred too.

**Test:** That schedule, which is no longer an expected failure.
