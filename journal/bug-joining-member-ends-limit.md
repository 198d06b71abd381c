# A roster that adds a member ends the limit on the link to it

**Found by:** an independent tester (a model).

**Symptom:** A flood over the link to a network that was about to join had no rule from the first installation of the
new roster until the last.

**Cause:** Since the [fix for former members](bug-former-member-link.md), the link became a member link as soon as its
host knew of the roster. That forbade the lease, although the victim could not use the new member yet.

**Fix:** A link is an edge until both its host and the requester have installed a roster with the peer. A received
roster does not count. The host notes the version with which the peer joined, and answers and checks requests of lower
versions as before.

The version is stored for 7 days, because a restart during the rollout used to end the limits too
(`RosterLoaderTest.JoinVersionOutlastsRestartsForSevenDays`, `QueryResponderTest.RestartKeepsPeerJoinVersion`).

**Cost:** This trusted the requester's version. [It now permits only renewals](bug-understated-roster-version.md).

**Test:** `QueryResponderTest.LinkToJoiningMemberIsEdgeUntilHostAndRequesterInstallRoster` and
`JoinedMemberTest.LeaseFromBeforeTheJoinIsRenewedUntilItsRequesterHasTheRoster`.
