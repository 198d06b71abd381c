# A flood behind an operator's rule was listed as legitimate

**How it showed.** Found by an independent tester (a model). A SYN flood started on a link that was pinned without a
rate, and was never named.

**Cause.** The rule's classes pass clients first, so most sampled handshakes completed. A lease without a flood ignored
its count.

**Fix.** Such a link is named when its count is far above the flood threshold, and failed handshakes fill a quarter of
the rule's plain rate. A crowd raises the count too, but completes its handshakes.

**Test.** `FloodThatStartsBehindAPinnedRuleIsNamedButACrowdIsNot`.
