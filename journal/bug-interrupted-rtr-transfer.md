# After one interrupted RTR transfer, no later one applied

**Found by:** an independent tester (a model).

**Symptom:** 53 complete transfers in 100 s were all rejected, and the data then expired beside a healthy cache.

**Cause:** librtr forgot that it was resetting but kept its records, so every later transfer held duplicates.

**Fix:** [A connection owns its table](rtr-client.md). A transfer applies only at its End of Data, and a new connection starts from nothing.

**Test:** `RtrClientTest.InterruptedTransferAppliesNothingAndBlocksNoLaterOne`.
