# The rule for any vector of release 0.3.0 stayed beside its replacements

**How it showed.** Found by an independent tester (a model). Three minutes after an upgrade during a flood, that rule
still made a fifth of the clients retransmit or fail.

**Cause.** No traffic group corresponds to it, so it was renewed while its count exceeded its rate. That count includes
the clients and what the other rules drop.

**Fix.** It ends once all of the link's narrower rules are in force. Until then, the ACKs that it drops do not count as
failed handshakes.

**Test.** `MixedReleasesTest.VectorRulesReplaceTheRuleForAnyVectorOfRelease030`.
