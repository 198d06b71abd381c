# A backup from 0.4.0 was not recognized as a copy

**How it showed.** Found by an independent tester (a model). A host with a manager and the enforcer was restored from the
backup that preceded the upgrade, while the other manager was down. A revoked rule returned.

**Cause.** Files of 0.4.0 record no inode, so a restored one equals the original at the upgrade's first start.

**Fix.** The enforcer's file has the time of its write, and restoring it sets its inode's change time. A file without an
inode counts as a copy if that time is over 2 s later. A database has no such time, so only
[the requester](decision-quorum.md) can expose a restored one.

**Cost.** After a `chown` or a very slow write, an original counts as a copy until the enforcer has caught up.

**Test.** `DecisionFileTest.FileOfRelease040IsIncompleteIfItIsNewerThanItsContent`.
