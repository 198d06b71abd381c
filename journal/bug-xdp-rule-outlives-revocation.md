# An XDP rule outlived its revocation

**Found by:** A tester, a model, who added a tc filter before that of the only link.

**Symptom:** The lease was `pending`, its revocation had `"applied": false`, and the rule dropped for another 52 s.

**Cause:** Without a usable link, the back end became unavailable before the listing that removes the rules of such links. An
unavailable back end receives no removal.

**Fix:** It becomes unavailable for that reason only when it has no rule left.

**Cost:** None.

**Tests:** `XdpLimiterTest.BackEndKeepsNoRuleWhenItBecomesUnavailable`.
