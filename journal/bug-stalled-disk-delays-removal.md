# A manager with a stalled disk ignored a member's removal

**Found by:** an independent tester (a model).

**Symptom:** With `fsync` blocked, it renewed the removed member's limit for all 80 s observed.

**Cause:** Rosters were read on the thread of the event log's commits, and stored before they applied.

**Fix:** They are read and verified on a thread of their own, and stored afterwards.

**Cost:** One thread. A crash before the write loses the record of the version, as a failed write already did.

**Test:** `RosterLoaderTest.RostersTakeEffectWhileAWriteIsStalled`.
