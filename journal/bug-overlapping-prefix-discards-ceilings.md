# An overlapping roster prefix discarded learned ceilings

Found by an independent tester (a model). After a /24 of a protected /22 was added, its flood had no ceiling or was
learned as normal.

**Cause.** Every range that was not identical to an earlier one became unlearned.

**Fix.** Only addresses that were not protected before are learned. A new prefix over old addresses starts from the
ceilings of its parts.

**Cost.** None measured.

**Test.** `CeilingTableTest.OverlappingPrefixKeepsTheLearnedCeilings`.
