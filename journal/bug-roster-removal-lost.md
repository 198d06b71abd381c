# A member's removal is ignored or undone

**Found by:** an independent tester (a model).

**Symptom:** A roster that was installed while the data disk was full never took effect. A different roster of the same
version undid a removal that had come from a peer.

**Cause:** Storing the accepted version was a condition of loading, and nothing retried. The version check ignored the
received roster.

**Fix:** A valid roster applies at once, and storing its version is retried every 2 s, as is a read that failed. A file
with the version of the received roster must have its content.

**Cost:** If the manager restarts before the version is stored, it accepts the previous roster's file again.

**Test:** `RosterLoaderTest.RosterAppliesAtOnceAndItsVersionIsStoredWhenDiskAllows` and
`RosterExchangeTest.DifferentRosterOfReceivedVersionIsRefused`.
