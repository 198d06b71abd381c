# An aggregate's rule lapses between short pulses

**How it showed.** An independent tester (a model) sent pulses of 0.2 or 0.3 s to a /27, with pauses of 30 or 40 s. Two of
its hosts had their own rules for large floods that alternated. The prefix rule was withdrawn in a pause, 95% of the next
pulse passed, and the rule returned. The rule stayed with pulses of 0.5 s, or without the two floods. This is a
regression of 2662ede.

**Cause.** `AggregateScope::find_other_flood_time` subtracted each host's peak from the prefix's peak. Peaks from
different seconds add up to more than the prefix's, so a pulse counted only if a query's current rate included it.

**Fix.** The driver also counts the eight largest subprefixes that contain no host with a rule. Their peaks of one second
are a lower bound on the peak of the other hosts. Subtracting only the largest host's peak was rejected: it would keep
the prefix rule for simultaneous floods of a few hosts.

**Cost.** Up to eight more filters per prefix rule in a query, while hosts within it have rules. They are the first to be
omitted beyond a query's 32. A pulse must exceed the prefix's flood threshold within those subprefixes.

**Test.** `AggregatedHostsTest.PrefixRuleOfPulsedFloodStaysBesideAlternatingHosts`.
