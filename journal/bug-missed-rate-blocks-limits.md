# A missed rate blocked the last replica's new limits

**Found by:** a tester (a model), as a regression from the [settings' versions](settings-versions.md).

**Symptom:** A replica that had missed a tolerated rate placed no new limit after the other one had failed.

**Cause:** One version covered rates, overrides and closes, although only the last two forbid a limit.

**Fix:** The version has a second time without the rates. A replica that lacks only rates creates leases, and still changes none.
It creates none on a link where a replica with a quorum has withdrawn one, because a raised rate may be the reason.

**Second fix:** A tester (a model) showed that a sender without the second time, as in a rolling upgrade from commit 2b96a19d, was refused
although it was current, and that its lifts passed for rates. Its only time now counts as both.

**Rejected:** Leaving the rates out of the version lets two drivers overwrite each other's rate again.

**Cost:** Its new leases have the rate that it knows until the partition ends, or until the other replica corrects them.

**Tests:** `PartitionedDriverTest.MissedRateAllowsNewLimitButNoChange`, `SettingsVersionTableTest`.
