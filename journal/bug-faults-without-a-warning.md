# Four faults raised no alert or warning

Found by an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `BifrostEntryNotLimited` never fired at a member with only sFlow | It required an offered rate, which comes from probes | The gauge already omits ended floods, so the condition is gone | `test_daemons_export_valid_metrics_that_fire_expected_alerts` |
| `doctor` passed while the enforcer had no interface for a lease | A refused rule showed only in its lease | It is a warning of the enforcer. So is [a missing link](bug-doctor-misses-missing-link.md) | `LifetimeTest.RefusedRuleIsAWarningUntilItIsInstalled` |
| `doctor` passed while a probe's disk was full | The digest store only counted its errors | They are warnings too | `DegradedModeTest.DiskErrorBecomesAWarning` |
| A FlowSpec router without a rule's address family silently got no route | Only sessions that were down gave a warning | This gives one too | `FlowSpecTest.WarnsOfRouterThatLacksTheFamilyOfARule` |
