# Two stray failed handshakes lowered a rule to 1 pps

Found by the simulator: L3 in `clients` 200002702, on a link whose answers take another route.

**Cause.** With 2 outcomes of 25 expected ones, the link's answers counted as visible. Neither had completed, so the rule left no room for clients.

**Fix.** Where at least 10 outcomes are expected, under 3 failed ones do not show that a link lacks clients. A verdict needs as many.

**Test.** `LimitDecisionTest.StrayFailedHandshakesDoNotLowerARuleBelowTheCeiling`.
