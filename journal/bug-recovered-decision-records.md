# Records of decisions that an enforcer passed on were repeated or wrong

Found by an independent tester (a model).

| Symptom | Cause | Fix | Test in `RevocationTest` |
|---|---|---|---|
| A recovered revocation's lease was `pending` | The enforcer's table keeps no state | The record gets the state `revoked` | `RecordIsRecoveredFromEnforcersFile` |
| Its time is that of the recovery | The log sets the time of each event | Not tried | `KnownIssueRecoveredRecordHasTheTimeOfItsRecovery` |
| In a partition, each decision has a second record | Each replica writes a decision that its log lacks | Not tried | `KnownIssuePartitionedReplicaRepeatsTheRecordOfADecision` |
