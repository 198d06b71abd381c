# A revocation was `applied` while a moved link's old rule still dropped

**Found by:** a tester (a model), on the daemons.

**Symptom:** An enforcer failed, and its link moved to another. A revocation got `applied: true`, but the old rule stayed for
about 40 s.

**Cause:** Only the lease's current enforcer was asked.

**Fix:** The previous holders must confirm it too.

**Cost:** A manager still forgets the leases of an enforcer that has no link left and then disconnects.

**Tests:** `MovedLinkTest.RevocationIsNotAppliedWhileTheOldEnforcerKeepsItsRule`.
