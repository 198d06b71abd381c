# An aggregate's rule lapses between short pulses (open)

**How it showed.** An independent tester (a model) sent pulses of 0.2 or 0.3 s to a /27, with pauses of 30 or 40 s. Two of
its hosts had their own rules for large floods that alternated. The prefix rule was withdrawn in a pause, 95% of the next
pulse passed, and the rule returned. The rule stayed with pulses of 0.5 s, or without the two floods. This is a
regression of 2662ede.

**Cause.** According to the source, `AggregateScope::find_other_flood_time` subtracts each host's peak from the prefix's
peak. Peaks from different seconds add up to more than the prefix's, so a pulse counts only if a query's current rate
includes it.

**Fix.** None was tried. Subtracting only the largest peak would keep the prefix rule for simultaneous floods of a few
hosts, and so limit the other hosts' clients. An exact answer needs the peak of the prefix without those hosts, which
probes do not report.

**Test.** `AggregatedHostsTest.KnownIssuePrefixRuleOfPulsedFloodLapsesBesideAlternatingHosts` is an expected failure.
