# Grants and revocations on a full disk had no audit record

**How it showed.** Found by an independent tester (a model). A grant during 2 s of a full disk was never recorded. A
revocation's record was lost when the manager restarted before the disk was freed.

**Cause.** The audit record was not retried, and the enforcer stored decisions without their actor.

**Fix.** Every acknowledged decision and hosted lease gets its record. Audit records are retried. The enforcer stores
the actor, and a manager whose history is current writes the decisions that only the enforcer has.

**Cost.** Two more fields per stored decision. A recovered record has the time of its recovery.

**Test.** `PolicyTest.FullDiskDelaysTheAuditRecordButFailsNoOrder`,
`RevocationTest.RecordIsRecoveredFromEnforcersFile`.
