# A flood from a former member is never limited

**Found by:** an independent tester (a model).

**Symptom:** After `roster remove`, a flood over the link to that network was a boundary without a rule.

**Cause:** A link's kind came only from the manager's configuration, although a removal spreads without its operator.

**Fix:** The alliance's edge follows the roster. A member link whose peer is in neither the installed roster nor a
received one counts as external.

**Cost:** A link to a network that has not joined yet can be limited too.

**Test:** `QueryResponderTest.LinkToRemovedMemberBecomesEdge`.
