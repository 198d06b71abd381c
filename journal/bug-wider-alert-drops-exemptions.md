# A wider alert dropped exempt sources

**How it showed.** The release review listed it, and an independent tester (a model) reproduced it. Two /24s had 10
`never_limit_sources` each. After an alert for their /23, an exempt source lost 94% of its packets.

**Cause.** A rule holds 16 exclusions, and an entry that did not fit was skipped whole.

**Fix.** No exempt source is ever limited: the closest exclusions are replaced by their common prefix until 16 remain.
The incident shows the result. Alerted hosts inside the prefix keep their own rules, with exact exclusions.

**Cost.** The wider rule also spares the part of a flood whose sources lie in a widened prefix. Refusing the alert
would have left all of it unlimited.

**Test.** `PrefixSettingsTest.AddsExemptSourcesOfEnclosedEntriesAndWidensThemToFit`.
