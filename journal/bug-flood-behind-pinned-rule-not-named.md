# A flood behind an operator's rule was listed as legitimate

**How it showed.** Found by an independent tester (a model). A SYN flood started on a link that was pinned without a
rate, and was never named.

**Cause.** The rule's classes pass clients first, so most sampled handshakes completed. A lease without a flood ignored
its count.

**Fix.** Such a link is named when its count is far above the flood threshold, and failed handshakes fill a quarter of
the rule's plain rate. A crowd raises the count too, but completes its handshakes.

**Test.** `FloodThatStartsBehindAPinnedRuleIsNamedButACrowdIsNot`.

## With few clients

Another tester (a model) measured names after 27 to 32 s on a link with 4 clients a second. The rule passed 1 pps of the flood, so a window rarely had the 10 failed handshakes that were required.
Three now suffice if they are a tenth of the link's handshakes. The test is `FloodBehindAPinnedRuleWithFewClientsIsNamedWithinTenSeconds`.
