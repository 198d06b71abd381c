# A close had no effect while the disk stalled

**How it showed.** Found by an independent tester (a model). The close got 503 after the API's timeout, and the rule stayed.

**Cause.** A close took effect only when its commit succeeded or failed.

**Fix.** It takes effect after 1.5 s at the latest. The reply still waits for the disk.

**Cost.** None.

**Test.** `AcknowledgedChangeTest.CloseWithdrawsLimitsWhileDiskStalls`.
