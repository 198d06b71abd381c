# Only one replica knew that a revoked lease's incident was closed

**How it showed.** `test_lists_and_dialogs_support_a_decision` failed once under load: the console still offered to
approve the revoked lease of a closed incident.

**Cause.** A close reaches one replica of each member, which stored it only if the incident had a live lease there. The
test passed when that was the console's replica.

**Fix.** A close is also stored if the incident has a revoked lease.

**Cost.** One more audit record for such an incident.

**Test.** `ApprovalTest.OtherReplicaLearnsTheCloseOfAnIncidentWithOnlyRevokedLeases`.
