# A stalled disk blocked the replies to changes

**Found by:** a tester (a model), on the daemons.

**Symptom:** A close, an update, a note and a revocation got no reply in 45 s, although the two other nodes had stored them.

**Cause:** They waited for the local event log without a timeout.

**Fix:** They wait for 10 s, and then report the registers' outcome.

**Tests:** `RetriedChangeTest.StalledDiskDelaysNoReplyBeyondTheTimeout`.
