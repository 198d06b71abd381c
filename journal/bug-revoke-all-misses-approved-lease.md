# `revoke --all` missed a lease whose revocation was just lifted

**Found by:** an independent tester (a model).

**Symptom:** It answered "No leases", and the rule returned with the next order.

**Cause:** It took live and recently expired leases. An approved lease is recorded as revoked or refused until an order succeeds.

**Fix:** It also takes those whose verdict is an approval.

**Cost:** One pass over the audit records in memory.

**Test:** `RevocationTest.RevokeAllCoversAnApprovedLeaseThatHasNotReturned`.
