# A short carrier loss is no gap

**Found by:** an independent tester (a model).

**Symptom:** Packets were "not seen" during a carrier loss of 0.3 s between two drains.

**Cause:** The input only sampled the interface's flags.

**Fix:** Every loss of carrier is a gap. The input follows the kernel's count of losses over netlink. Polling the count
was rejected, because that takes the kernel's routing lock on the capture thread.

**Cost:** The gap starts 1 s early, because the kernel may delay its notification by that much.

**Test:** `AfPacketInputTest.ReportsACarrierLossBetweenTwoDrains`.
