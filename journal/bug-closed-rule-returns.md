# A closed incident's rule returned

Found by an independent tester (a model).

| Symptom | Cause, by reading | Fix | Test |
|---|---|---|---|
| A vector with 12% of a closed flood rose after 80 s, and the detector reopened the incident | A report of all vectors extended only the holds of its dominant vectors | It extends every hold of its destination | `AcknowledgedChangeTest.HoldOfMinorVectorLastsWhileDetectorReportsAllVectors` |
| After an aggregate's close, the detector opens an incident for the enclosing /24 | A hold matches only reports inside its destination | [The probe reports the held destinations](bug-wider-report-undoes-close.md), unless it runs release 0.4.0 | `CloseOfAggregateHoldsUntilOtherHostsOfItsSubnetAreFlooded`, `KnownIssueWiderAlertWithoutHoldsUndoesCloseOfAggregate` |
| Each side of a partition has an incident, and the side that adopted the lease closes. The rule returns when the other manager restarts, or at once with three managers. 0.4.0 is not affected | The close omits the adopted identifier, and the other side's orders then have no alert time, or a later one | [Orders state the time of the latest stored alert](bug-duplicate-restores-closed-rule.md) | `PartitionedDuplicateTest.RestartOfOtherReplicaDoesNotReinstallClosedRule` |
| In that partition, the other side's detector restores the rule | Its next report counts as an alert after the close | [Alerts carry the holds](bug-detector-undoes-close-during-partition.md) | `PartitionedDuplicateTest.DetectorAtOtherReplicaDoesNotReinstallClosedRule` |
