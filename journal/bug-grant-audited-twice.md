# One grant had two `lease_accepted` records

**Found by:** an independent tester (a model).

**Symptom:** With the detector and ten flooded hosts, 5 of 6 runs had two records of one lease, 2 to 11 ms apart.

**Cause:** Two orders for the lease reached different replicas of the ingress. A replica records a grant if its own log
has no record, so that a crash loses none, and the other's record had not replicated yet.

**Fix:** The enforcer identifies each grant. Of two first records with one identifier, the audit log lists the earlier.
Delaying the second replica's record was rejected: that fails in a partition or with a slow disk.

**Cost:** Both events are still stored. A manager indexes the latest 16,384 grants, or after a restart those of its
checkpoint, and lists older duplicates again. The enforcer must be upgraded.

**Test:** `RevocationTest.GrantThatBothReplicasRecordIsListedOnce`.
