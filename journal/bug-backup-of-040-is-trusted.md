# A backup from 0.4.0 is not recognized as a copy (open)

**How it showed.** Found by an independent tester (a model). A host with a manager and the enforcer was restored from the
backup that preceded the upgrade, while the other manager was down. A revoked rule returned.

**Cause.** Files of 0.4.0 record no inode, so a restored one equals the original at the upgrade's first start.

**Fix.** Not tried. Distrusting every such file would make leases await approval during an ordinary upgrade.

**Test.** `DecisionFileTest.KnownIssueBackupOfRelease040IsTrusted`.
