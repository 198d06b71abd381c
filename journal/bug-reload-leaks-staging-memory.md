# Each reload that changed an input leaked 127 MiB

**Found by:** an independent tester (a model).

**Symptom:** A probe grew from 405 to 2,937 MiB in 20 reloads.

**Cause:** A removed recorder's digest writer stayed, with its prefaulted areas.

**Fix:** `DigestStore::remove_writer`.

**Tests:** `MemoryLimitTest.RemovedWriterFreesItsStagingMemory`.
