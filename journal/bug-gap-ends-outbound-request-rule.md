# A gap ended the rule on requests from an unprobed link

Found by an independent tester (a model). 5 to 8 s after the probe of another link had died, the rule on the member's outbound
link was removed.

**Cause.** With the gap, that link is a boundary, which has the entry's key and overwrote it.

**Fix.** A boundary does not replace an active entry.

**Cost.** None measured.

**Test.** `GapDoesNotEndTheRuleOnAnOutboundLink`.
