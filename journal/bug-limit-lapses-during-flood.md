# A limit lapsed during its flood

Found by independent testers (models) and the simulator. Rules were removed about every 72 s, and a reload of
`never_limit_sources` withdrew a rule before its replacement, a pinned one for good.

**Cause.** The count that keeps a rule was missing or wrong. The DNS responses that are subtracted from a UDP count were
not counted. A signature was forgotten behind the plain rule that stood in for it. The margin for chance was added to
the tolerated rate too. A rule with old exemptions was dropped at once.

**Fix.** Every count that a rule depends on is requested, and its signature stays a group. An outdated rule stays until
its replacement is in force, or for 10 s if it keeps dropping packets.

**Cost.** Newly exempt sources can be limited for those 10 s.

**Test.** `UnusualFloodTest.PlainUdpLimitLastsBesideDnsResponses`,
`NewExemptionReplacesPlainRuleWithoutGap`, `OperatorSettingsTest.PinOutlastsNewExemptionAfterItsFlood` and the schedule file
`flood-below-threshold`.
