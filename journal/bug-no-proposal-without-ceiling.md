# A flood on a new prefix got not even a proposal

**Found by:** a tester (a model), who published a customer's prefix during an NTP reflection and then alerted.

**Cause:** No probe had a ceiling or a profile, and none learns during an incident. The entry stayed `undecided` with `no_ceiling`, which had no proposal.

**Fix:** The victim's largest group is proposed on each link that carries it, as `possible_crowd`. It is not limited automatically, because a busy service under a false alert
gives the same observations. Proposing every group would have made one order limit the clients' other vectors too.

**Cost:** Without a profile there is no signature, so the rule is for the whole vector. The proposal shows that loss.

**Test:** `PrefixPolicyTest.LargestVectorIsProposedWhileNoProbeHasACeiling`.

**Regression:** Another tester (a model) found that an order also limited the link's clients after 7 s, because they were the largest group behind its rule. Once the incident has a lease or an ordered rule,
only those rules are proposed (`MissingBaselineTest`).
