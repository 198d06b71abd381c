# Records of decisions that an enforcer passed on were repeated or wrong

Found by an independent tester (a model).

| Symptom | Cause | Fix | Test in `RevocationTest` |
|---|---|---|---|
| A recovered revocation's lease was `pending` | The enforcer's table keeps no state | The record gets the state `revoked` | `RecordIsRecoveredFromEnforcersFile` |
| Its time is that of the recovery | The log sets the time of each event | A copy has the decision's time in a field of its own. It is still listed where it was written | `RecoveredRecordHasTheTimeOfItsDecision` |
| In a partition, each decision has a second record | Each replica writes a decision that its log lacks | The copy stays, for durability. The audit log omits it if the decision is among the latest 20,000 and has another record | `CopyOfADecisionIsRedundantOnceTheReplicasMeet`, and `AuditRouteTest.RevocationDuringPartitionHasOneRecord` for `/v1/audit` |
