# An enforcer's wrong clock at its start ended a revocation's hold

**Found by:** a tester (a model), on the daemons.

**Symptom:** An enforcer restarted with its clock 2 h ahead. The requester's next incident got a rule without approval, 10 s into
a hold of an hour.

**Cause:** The enforcer aged its stored decisions by the wall clock, and the first age of a decision was final.

**Fix:** A manager's lower age replaces one from the file.

**Cost:** A manager whose clock was behind at its own start can prolong the hold at a restarted enforcer.

**Tests:** `DecisionsTest.EnforcerThatStartsWithItsClockAheadKeepsTheHold`.
