# A restore lost the audit records of prefix changes

**Found by:** an independent tester (a model).

**Symptom:** After the only manager's restore, later prefix changes returned from the enforcer, but the audit log lacked them.

**Cause:** Only managers store events, and a prefix's register has neither an actor nor earlier changes.

**Fix:** Each record is also written to a ring of 1,024 registers per manager, in the change's message. The first manager writes those that the log lacks. A ring needs no tombstones.

**Cost:** One more register per request, of up to 200 changes. Records before a manager's latest 1,024 still need a backup or a second manager.

**Test:** `test_audit_records_of_prefix_changes_outlast_the_only_managers_disk`.
