# On FlowSpec, a revoked route returned through another link's lease

**Found by:** an independent tester (a model).

**Symptom:** The route returned if the flood moved to a link that had an older approval, or if a new incident ordered
another link during the hold.

**Cause:** [The first fix](bug-flowspec-revocation-keeps-route.md) was outside the decision table. A manager consulted the
other links only for a lease without any decision, and only for a revocation of the same incident. The enforcer never did.

**Fix:** The links of a router-wide enforcer are one scope in the decision table, so order, holds and `revocation_id` all
cover them. Managers tell the enforcer its links.

**Regression:** A later tester (a model) restarted a manager while its enforcer was down. It did not know the scope, so an approval sorted
before the revocation and had no effect. Such an approval now gets 503.

**Cost:** Both daemons must be upgraded. At the upgrade, a lease that such a revocation covers loses its rule.

**Test:** `RouterWideDecisionTest`.
