# One member's traces keep another victim's entry from being named

**Found by:** an independent tester (a model).

**Symptom:** While a member traced large captures to two distant prefixes of its own, a flood to a victim between them
needed up to 1,511 matches, and missed its deadline.

**Cause:** A lookup's trials were charged to its common prefix, in each of 256 hashed slots that it touched.

**Fix:** Trials are charged to the prefixes that they lie in. A probe groups a lookup's samples by prefix of the roster,
and a full table falls back to that prefix instead of all addresses.

**Cost:** A bucket's table may hold 8,192 prefixes instead of 1,024. Lookups to more prefixes than that are again
charged by slot.

**Test:** `TrialAttributionTest.LookupIsChargedOnlyWithinItsPrefixesOfTheRoster`.
