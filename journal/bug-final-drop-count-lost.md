# The abuse report lacks the drops of a rule that is revoked during an enforcer's pause

**Found by** an independent tester (a model), who paused an enforcer for 17 s and revoked its lease after 7 s.

**Symptom:** The report had about 3,300 of 13,900 drops.

**Cause:** The enforcer sends a removed rule's final count once, without an acknowledgment. After the pause it presumably
reads the revocation from a connection that the manager has closed. If it first learns of the revocation on a new
connection, the count is complete.

**Not fixed,** and no fix was tried.

**Test:** `RevocationTest.KnownIssueFinalDropCountThatReachesNoManagerIsLost` is an expected failure. It checks the audit log,
from which the report is built.
