# Snapshots of two disks undid a revocation

**How it showed.** Reviewers (models) listed it. The enforcer and one manager were restored from file system snapshots
while the other manager was down, and the revoked rule returned.

**Cause.** Both nodes are then bit for bit as after a reboot. Distrusting every reboot would stop all new limits while
one manager is down.

**Fix.** The requester is a third witness. Its orders and queries name the latest revocation that the member reported to
the incident. An enforcer that lacks it holds that requester's new leases until it has every manager's decisions. A
requester that lies delays only its own limits.

**What remains.** If the requester runs 0.4.0, never learned of the revocation, has restarted its managers or has opened
another incident, no running node knows of it (`SnapshotTest.KnownIssueSnapshotsUndoRevocationThatTheRequesterLacks`).

**Test.** `SnapshotTest.RequesterThatKnowsTheRevocationWaitsForTheOtherReplica`.
