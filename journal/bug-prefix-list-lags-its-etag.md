# The prefix list lagged behind its `ETag`

**Found by:** a model, by reading the source.

**Symptom:** `GET /v1/prefixes` at one replica lacked a change that the other had confirmed, but had a later `ETag`. A `PUT` of
that list would undo the change.

**Cause:** The route read no quorum, and the list is rebuilt in the background.

**Fix:** It reads a quorum, and waits for the rebuild if the registers have changed.

**Cost:** A round trip per read, and about 0.1 s after a change. Like other reads, it waits while the replica catches up.

**Tests:** `test_read_at_the_other_replica_has_every_confirmed_change`.
