# Drop totals were doubled

Found by two independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an enforcer's restart with a slow router, the log had a false expiry, and the abuse report counted the earlier drops twice | The manager took the table of an enforcer that had not read its rules for complete | It waits for the table that follows the restoration | `RevocationTest.LeaseIsNotRecordedAsExpiredBeforeItsRuleIsRead` |
| The abuse report doubled the drops of a rule that two leases shared | It summed by lease, and each lease has the rule's counter | It sums by installation of a rule | `AbuseReportTest.CountsTheDropsOfASharedRuleOnce` |
| The same after a revocation and an approval during a partition | The other replica's record of the revocation followed the new rule | The report reads each decision once | `AbuseReportTest.IgnoresTheRepeatedRecordOfARevocation` |
| An incident's total doubled after a revocation while its driver was isolated | Probably: an outdated `active` report with a lower count is taken for a new installation | [A counter identifier](bug-drop-totals-guess-counter-restarts.md) | `LimitHistoryTest.OutdatedReportAfterRevocationAddsNoDrops` |
| The abuse report counts drops twice after a revocation at an isolated replica | The other replica's record of a new rate follows the revocation, and is taken for a new installation | The same | `AbuseReportTest.RateChangeAfterARevocationCountsDropsOnce` |

The report also loses earlier drops when a rule is installed again without a record: after an expiry
while all managers were down. No fix was tried.
