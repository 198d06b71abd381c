# A restarted manager granted five leases a second

**How it showed.** Found by an independent tester (a model). With the other replica down, 195 limits on one link took 39 s.

**Cause.** The false match bound counts evaluations, so their budget starts empty. Otherwise restarts would add to it.

**Fix.** In its first two minutes, a manager has one further burst at up to 1,000 evaluations a second. Their test is so
strict that they use a thousandth of the bound even if every replica keeps up that rate by restarting.

**Cost.** The regular budget is a thousandth smaller, and a lease of that burst can need more matches.

**Test.** `LifetimeTest.RestartedLoneReplicaFillsItsEnforcerAtOnce`,
`OrderChecksTest.ManagerStartGivesABurstOfStricterEvaluationsOnly`.
