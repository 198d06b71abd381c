# The upgrade from 0.3.0 closed an open incident

**Found by:** an independent tester (a model).

**Symptom:** A host's `udp` incident lost its limit, because a wider incident that had inferred `tcp_syn` was closed before the
upgrade.

**Cause:** The wider alert is now read as one for all vectors, so the open incident looked like a duplicate that the close had
missed.

**Fix:** A close with a stored inferred vector covers no incident of another vector.

**Cost:** None. An incident of 0.3.0 that was closed before it had inferred a vector looks like a current one, and still covers
all.

**Test:** `CatalogTest.CloseOfEarlierReleaseCoversOnlyItsInferredVector`.
