# The rule for any vector of release 0.3.0 stayed beside its replacements

**How it showed.** Found by an independent tester (a model). Three minutes after an upgrade during a flood, that rule
still made a fifth of the clients retransmit or fail.

**Cause.** No traffic group corresponds to it, so it was renewed while its count exceeded its rate. That count includes
the clients and what the other rules drop.

**Fix.** It ends once all of the link's narrower rules are in force. Until then, the ACKs that it drops do not count as
failed handshakes while the link is within its earlier peak. No test depends on that exception.

**Left.** Above that peak they do count. A rule that drops most ACKs for a second gets the link's clients a plain SYN rule for about a minute,
which passes their retransmissions (`KnownIssueAcksThatAnInheritedRuleDropsCauseAPlainSynRule`, found by a model that tested the fix).

**Failed attempt.** Keeping the exception for 14 s after the rule's end changed nothing.

**Test.** `MixedReleasesTest.VectorRulesReplaceTheRuleForAnyVectorOfRelease030`.
