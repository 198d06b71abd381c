# An earlier approval undid a revocation after one lost disk

**How it showed.** Found by an independent tester (a model). A lease was approved and then revoked. After the enforcer lost
its disk or was restored, and only a manager that lacked the revocation was up, the rule was active again.

**Cause.** An enforcer that may lack a revocation only treated `automatic` as `manual`, and an approved lease gets its rule
in either mode.

**Fix.** Such an enforcer installs a rule only for an approval that arrives while the lease is waiting. A conditional
approval that equals an earlier one gets the next logical time, which still precedes the missing revocation.

**Cost.** Until the other replica returns, each approved lease without a rule needs another approval.

**Test.** `LostRevocationTest`, `RevocationTest.EarlierApprovalAppliesOnceTheDecisionsAreComplete`.
