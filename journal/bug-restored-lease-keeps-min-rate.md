# After an enforcer's restart, a lower `min_rate_pps` waited for the renewal

**Found by:** an independent tester (a model), who saw the old rate for 17 s after the reload.

**Cause:** A rule's annotation has only the raised rate, which the restored lease took for the requested one.

**Fix:** The managers' copies of a lease have the requested rate, and they return it to the restarted enforcer. A manager
that missed a renewal, which the expiry shows, returns none. A longer annotation was rejected, because 0.4.0 could not read it.

**Cost:** If every manager restarts too, no node has that rate until the next order.

**Test:** `ReloadTest.LowerMinRateAppliesAtOnceToARestoredLease` and `RestoredLeasesKeepSharingTheMinRate`.
