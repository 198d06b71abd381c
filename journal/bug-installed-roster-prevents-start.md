# `roster install` accepts a roster with which the manager cannot start

**Found by:** an independent tester (a model).

**Symptom:** A manager had received version 2 from a peer. `roster install` and `config check` accepted a different
version 2, and the next start failed.

**Cause:** Only the manager compared its file with the [received roster](bug-roster-removal-lost.md).

**Fix:** Both commands make the manager's comparison. It no longer applies to a roster that the manager has accepted
already, as 0.4.0 may have.

**Cost:** Both commands skip the comparison if their user cannot read the manager's data directory.

**Test:** `test_install_and_check_refuse_other_roster_of_received_version` and
`RosterExchangeTest.StartsWithAcceptedRosterThatDiffersFromReceivedOne`.
