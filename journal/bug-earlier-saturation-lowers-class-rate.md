# An earlier saturation lowered the class for retransmissions

**Found by** an independent tester (a model). Long after a flood of 3 s had saturated the victim, a rule passed 29% of what it did
in an incident without that flood, against L5.

**Cause:** The driver remembered that the victim had been saturated, but not at which rate. It took the last minute's answers for the
capacity, and behind working limits those are only the clients'.

**Fix:** The driver remembers the rate. The capacity is 8 times the recent answers, as without a saturation, but at most that rate.
More answers raise it, and a new saturation replaces it.

**Rejected:** Forgetting the saturation would [reopen a working limit](client-harm.md) every minute.

**Cost:** None.

**Test:** `SaturationMemoryTest.EarlierSaturationDoesNotLowerClassRate`.
