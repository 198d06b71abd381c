# An operator's rate was not the rate that passed

Found by independent testers (models). A link that was pinned at 200 pps passed 1,500, a new rule on a pinned link
started with a computed rate, and a rate of 0 let the limit expire.

**Cause.** The rate replaced only one of three classes. The order in a query does not carry overrides. The API accepted
0, which members refuse.

**Fix.** An operator's rate is all that a rule passes, so the rule has no classes. While an override has a rate, queries
carry no order. The API answers 400 to a rate of 0, and a stored one counts as 1 pps.

**Cost.** With such an override, new limits take one more round trip.

**Test.** `OperatorSettingsTest.RateIsAllThatARuleWithClassesPasses`,
`NewSignatureOnPinnedLinkHasThePinnedRateFromTheStart` and `OverrideRequestTest.NamesInvalidField`.
