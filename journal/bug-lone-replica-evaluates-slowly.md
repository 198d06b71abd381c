# A lone replica granted 5 leases a second

**How it showed.** Found by an independent tester (a model). After a restart with one of two managers, 195 limits took
39 s.

**Cause.** The evidence evaluations were divided among the roster's managers, running or not.

**Fix.** Only a manager that is connected to the enforcer can create a lease, so only those share the rate. A manager
that reconnects to the same enforcer process starts with empty budgets, because the others may have used its share.

**Cost.** One status field. A manager that returns across an enforcer's restart keeps its burst of 600 evaluations.

**Test.** `SharingTest.OnlyConnectedReplicasShareTheEvaluations`.
