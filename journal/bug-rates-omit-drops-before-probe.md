# Rates and shares omitted what a rule drops before the probe

**How it showed.** Found by an independent tester (a model). Under the XDP hook or an outbound nftables rule, one of two
equal floods had a share of 0.06, the offered rate was the passed one, and a rule that dropped 68% of the clients reported 3%.

**Cause.** The victim had to guess that the probe misses the drops. It added them only to the count of the rule's own
filter, and only if they were three times the last minute's peak.

**Fix.** An enforcer reports the drop rate of each rule that may precede the probe. The victim adds it to every count
that includes the rule's filter, unless the probe counts more than the rule passes, as one on a tap does.

**Overlapping rules.** Another tester (a model) got half the offered rate, because a plain rule dropped what the
signature's rule passed, and a peak that counted the signature twice. A saturated wider rule now shows the flood too, and
the sum for new overlapping rules is bounded by the probe's peak (`HiddenDropsTest.OverlappingRulesCountEachDropOnce`,
`NewOverlappingRulesDoNotExceedTheProbesPeak`).

**Cost.** That rate is up to 10 s old. An ingress of 0.4.0 and a socket router still get the guess.

**Test.** `HiddenDropsTest.RatesAndSharesIncludeTheDropsOnce`.
