# A saved ruleset revived a lifted and closed lease

**Found by:** an independent tester (a model).

**Symptom:** A router loaded a saved nftables ruleset 127 s after the lift, and its enforcer adopted the rule as an active lease.

**Cause:** A close that ended no live lease was not stored, and a saved rule's timeout is relative.

**Fix:** An enforcer also stores the close of an incident whose lease it has ended.

**Cost:** One more write for such an incident. An enforcer that restarts between the lease's end and the close still omits it, and
the loaded rule then lasts for its saved timeout.

**Test:** `RevocationTest.SavedRulesetRevivesNoLeaseThatEndedBeforeItsClose`.
