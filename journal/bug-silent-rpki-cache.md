# An unreachable RPKI cache was shown as connected for two minutes

**Found by:** an independent tester (a model).

**Symptom:** After a cache's host had failed without a reset, `doctor` warned only after 121 s, and no other cache took over before.

**Cause:** A query every 60 s, and librtr's fixed receive timeout of 60 s.

**Fix:** A query every 10 s, and a timeout of 15 s of silence.

**Cost:** Six Serial Queries of 12 bytes per cache and minute instead of one.

**Test:** `RtrClientTest.ReportsASilentCacheAndKeepsItsDataUntilItExpires`.
