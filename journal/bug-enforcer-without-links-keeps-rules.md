# An enforcer that lost its last link kept its rules

**Found by:** an independent tester (a model).

**Symptom:** The lease list was empty and `revoke --all` was applied, but the rule limited for another 40 s.

**Cause:** A manager took its enforcers from its links, and ignored the messages of any other.

**Fix:** A manager lists and controls the leases of a connected enforcer that has no link. Depending on it like on the others was
rejected: one that is still listed but shut down would make every close and `revoke --all` fail. The first fix ended these leases at
once, which [left a gap](bug-replaced-enforcer-leaves-gap.md).

**Cost:** If that enforcer is unreachable or no longer listed, its rules still last until they expire.

**Test:** `ReloadTest.LeaseLeavesAnEnforcerThatHasNoLinkLeft`, `MovedLinkTest.OldRuleIsListedAndRevocableWhileTheNewEnforcerIsDown`.
