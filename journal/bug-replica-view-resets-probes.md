# One replica's smaller view of the prefixes replaced the other's at the probes

**Found by:** an independent tester (a model).

**Symptom:** After a replica started with an empty disk, a flood on a long-published prefix was learned as normal. While one replica had no ROAs, the detector did not watch those prefixes.

**Cause:** Each manager sends its own view, and a probe took the latest.

**Fix:** A probe watches the union of its connected managers' views, and removes nothing while all of them are catching up.

**Cost:** While two views differ, the manager with the smaller one prunes its lookups by all destinations instead of the protected ones.

**Test:** `SetupMergerTest`, and the two `test_probe_watches_a_prefix_*` of `test_published_prefixes.py`.
