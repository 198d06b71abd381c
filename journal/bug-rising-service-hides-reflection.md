# A change in the mix of services hid a small reflection

**Found by** an independent tester (a model). DNS rose from 23% to 54% of the legitimate UDP, and an NTP reflection of 60 pps was never named.

**Cause:** The greedy search took the risen service's port first, which excluded the reflection, and it did not backtrack.

**Fix:** If the search ends with too few samples for a signature, it starts again from the best value that no normal packet has. The result must pass the same tests.

**Cost:** A second search for traffic that has no signature.

**Test:** `LabelsTest.SmallReflectionHasASignatureBesideARisingService`.
