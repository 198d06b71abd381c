# A rule that dropped only part of its flood read `limited`

**Found by:** reading, by a model.

**Cause:** Any rise of an active rule's drop counter counted as its effect, and an announced rule had to pass three quarters of its flood.

**Fix:** Any rule is `ineffective` if the victim's samples show over a quarter of its flood, at over four times the rule's rates. Copies of one packet are left out, because they may have passed another link.

**Cost:** A rule that passes under a quarter still reads `limited`, as does an outbound one.

**Test:** `LimitStatesTest.RuleThatDropsOnlyAPartOfItsFloodIsIneffective`. It replaces an assertion that a rising counter means `limited` although the whole flood arrives.
