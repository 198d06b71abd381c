# A flood without a rule was shown as limited

**How it showed.** Found by an independent tester (a model), at a member in manual mode. A rule for UDP source port 123
was approved, and one for port 1900 was not. `bifrost_unlimited_entries` was 0, and the console showed 100% limited. The
console did the same for two hosts of one incident.

**Cause.** The gauge compared only vectors and destinations, and the console only vectors.

**Fix.** A rule covers an order only if it contains that destination, and no port, length, protocol, flags or window conflict.

**Incomplete fix.** Another tester (a model) showed the same for a rule on a source port beside an order on a destination
port. Signatures with different fields now count as one flood's only if their matched rates differ by at most 25%.

**Regression.** A host's rule dropped the whole flood, but the entry was shown as unlimited while its prefix's lease awaited approval.
Rules for parts of a destination now cover its order if they match 90% of its rate.

**Later.** The driver now derives each entry's state from its samples, so two floods of the same rate no longer count as one
(`LimitStatesTest.RuleOnAnotherFieldCountsOnlyIfItMatchesTheSamples`).

**Test.** `UnlimitedEntriesTest.RuleCoversOnlyItsOwnPorts`, `RuleCoversAnotherSignatureOnlyAtTheSameRate`,
`HostRuleCoversAPrefixWithoutOtherTraffic`, `test_rule_covers_only_its_destination_and_ports`.
