# An enforcer that lost its last link kept its rules

**Found by:** an independent tester (a model).

**Symptom:** The lease list was empty and `revoke --all` was applied, but the rule limited for another 40 s.

**Cause:** A manager took its enforcers from its links, and ignored the messages of any other.

**Fix:** A manager ends the leases of a connected enforcer that has no link. Treating it like the others was rejected: one that is
still listed but shut down would make every close and `revoke --all` fail.

**Not fixed:** The drop counts of these leases are not recorded (`KnownIssueEnforcerWithoutLinksLosesItsDropCounts`). No fix was tried.

**Cost:** A move to another enforcer leaves a gap, of 0.5 s in a tester's runs. If that enforcer is unreachable or no longer listed, its rules still last until they expire.

**Test:** `ReloadTest.LeaseLeavesAnEnforcerThatHasNoLinkLeft`.
