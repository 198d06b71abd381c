# A delayed revocation undid a later approval at the same replica

**Found by:** an independent tester (a model).

**Symptom:** With a third replica down, an approval was "stored and applied", and its rule ended 1 s later.

**Cause:** Only the revocation waited 3 s for a current history, and its check ignored local decisions, because their processing
time says nothing about their order.

**Fix:** A local approval counts with its request's arrival time.

**Cost:** None.

**Test:** `DelayedRevocationTest.YieldsOnlyToALocalApprovalThatArrivedLater`.
