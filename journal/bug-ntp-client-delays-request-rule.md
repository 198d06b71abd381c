# An NTP client got no rule on the requests until its next poll

Found by an independent tester (a model). The rule was proposed for `unseen_queries`, and came 42 s after the alert.

**Cause.** With few expected queries, one had to be sampled since the alert.

**Fix.** Proven replies in the profile show that the queries pass a probe.

**Cost.** None measured.

**Test.** `ClientBetweenTwoPollsGetsARuleAtOnce`.
