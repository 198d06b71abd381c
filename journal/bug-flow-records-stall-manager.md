# 3 MB of long flows blocked a manager for 9 s

**Found by:** A tester, a model.

**Symptom:** After 64 valid IPFIX datagrams, the API answered after 8.9 s.

**Cause:** Each record became up to 256 parsed frames, of which thinning then removed nearly all. The listener read 64 datagrams without yielding.

**Fix:** A record gets no more samples than its weight is worth at the store's current thinning, and a frame is built only for a sample that is kept.
A fixed budget of samples was rejected, because it would turn a large flow into one spike. The listener yields after 5 ms.

**Cost:** None. The weights stay unbiased.

**Test:** `ExporterBehaviorTest.LongFlowsCostLittleMoreThanShortOnesOnceTheStoreIsFull`.
