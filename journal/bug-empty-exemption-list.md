# An empty `never_limit_sources` was ignored

**Found by:** an independent tester (a model).

**Symptom:** A host's entry with `never_limit_sources = []` inherited the list of a shorter prefix, so a flood that forged those
sources was not limited.

**Cause:** An empty list and an absent one had the same representation.

**Fix:** An entry records that its list is empty. A list that has only the other address family still counts as absent.

**Cost:** None.

**Test:** `ManagerConfigTest.EmptyExemptionListOverridesShorterPrefix`.
