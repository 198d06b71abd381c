# Separate `roster add` calls drop a neighbor

**Found by:** an independent tester (a model).

**Symptom:** Two members were not neighbors, although the entry that was added first named the other.

**Cause:** The commands wrote the normalized roster, which omits neighbors that are not members.

**Fix:** The file keeps each entry's own list. Signatures still cover the normalized roster, so every release reads it
alike.

**Cost:** None.

**Test:** `test_neighbor_that_is_added_later_is_kept`.
