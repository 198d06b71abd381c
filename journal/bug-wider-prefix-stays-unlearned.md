# The new addresses of a wider prefix were not learned during an incident

**Found by** a tester (a model). A /24 with an open incident was widened to a /22. A UDP flood on a new address 36 s later stayed `undecided`, with `no_ceiling`.

**Cause.** A prefix's ceiling is not measured while a part of it is watched, and its new addresses waited for that ceiling.

**Fix.** They are learned at once, and the prefix takes the sum of its parts' ceilings.

**Test.** `CeilingTableTest.WiderPrefixIsLearnedWhileAnEarlierHostIsWatched`.

**Cost.** That sum exceeds a measured ceiling if the parts peak at different times. It then falls by half in two hours.
