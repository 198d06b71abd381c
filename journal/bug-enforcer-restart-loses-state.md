# An enforcer's restart or pause changed a lease's rule or record

An independent tester (a model) found the first three, and two others the rest.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restart removed a /24 rule for 15 s, after a host's lease had been revoked and approved | An annotation has no merged identifiers, so the lease saw the hold but not the approval | A restored rule under a hold is judged with the overlapping incidents' decisions until its renewal | `ApprovalTest.EnforcerRestartKeepsRuleThatAnotherTargetsApprovalAllowed` |
| A reload to `manual` during a restart left a rule for 16 s | The change of mode was sent only during the reload | The manager keeps the replaced policies until every enforcer has listed its leases | `ReloadTest.ManualModeAppliesWhenTheEnforcerReturns` |
| A reloaded `revocation_hold_s` does not change a running hold, even after a restart | Each decision stores the end of its hold | A decision has its age, and managers send the duration to the enforcers | `ReloadTest.HoldDurationAppliesToEarlierRevocations` |
| After a pause, a rule had no `lease_accepted` record until its renewal | The grant took effect after its command's timeout | The auditor records a live lease that has lacked a record for 1 s, or that is closed or ends sooner. One that is revoked within that second has only the revocation's record, and replication that takes longer gives two records | `UnansweredGrantTest` |
| Until the renewal after a restart, a host's revocation leaves its /24 awaiting approval, and `--unless-revoked` then restores both rules | A restored lease has no merged identifiers | Managers store which identifiers the orders listed together, at the cost of an event, and pass them to a restarted enforcer | `ApprovalTest.RevocationCoversOtherTargetAfterEnforcerRestart`, `RevocationCoversOtherTargetWhileEnforcerIsDown` |
