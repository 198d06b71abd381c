# A lease that a replica listed had no report there

**Found by:** a system test, on a loaded host.

**Symptom:** The report of a new lease got 404 from the replica that had just listed it.

**Cause:** The list comes from the enforcer, but the report searched only the audit log. The other replica had granted the lease, and its record had not arrived.

**Fix:** A lease that the log lacks is taken from the list. The test that showed it now also waits for the audit record, as it already did for its other three leases.

**Test:** `test_each_replica_has_the_report_of_every_lease_that_it_lists`.
