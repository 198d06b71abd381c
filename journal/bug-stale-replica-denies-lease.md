# A replica with a stale history denied a lease and an entry

**Found by:** an independent tester (a model).

**Symptom:** A partitioned replica listed a lease but answered its report with status 404. The lift of a limited entry got status 400.

**Cause:** A report is read from the event log, and an override is checked against the replica's findings. Only the lookup of an
incident considered that another replica may know more.

**Fix:** Both requests get status 503 unless the history is current, so clients retry or use another replica.

**Cost:** While a replica is down, a mistyped lease or link gets 503 too, and the command line retries until its timeout.

**Test:** `test_stale_replica_does_not_deny_a_lease_or_an_entry`.
