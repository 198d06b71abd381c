# Replacing an enforcer interrupted its limits and lost its drop counts

**Found by:** an independent tester (a model).

**Symptom:** After all links moved to a new enforcer, a flood passed whole for 0.5 s. The abuse report had 32,733 of 58,433 drops.

**Cause:** A manager ended a moved lease before the new enforcer had its rule. That was always so for a single link, and came
with [an earlier fix](bug-enforcer-without-links-keeps-rules.md) for the last one. It also ignored the replies of an enforcer without a link.

**Fix:** The old lease ends once the new rule is confirmed, and its end is recorded with its own counter. An enforcer without a link
belongs to the pool while it is connected and holds a lease. Reports omit a moved lease for 5 s after an enforcer connects, so that its requester
orders it at once. The old lease's evidence holds for the new one, as for a renewal.

**Incomplete fix:** Another tester (a model) showed that the new rule's end got the old rule's drop count, and that a replacement which only awaited
approval ended the old rule. A final count now comes only from the link's enforcer, and the old rule outlasts the wait.

**Cost:** Both rules apply for a moment. A lift in those 5 s takes effect when they end. The drops of an enforcer that is
stopped before the move are still missing.

**Test:** `MovedLinkTest`, `ReloadTest.DropCountOfAnEnforcerWithoutLinksIsRecorded`.
