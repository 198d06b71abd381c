# A flood without a rule was shown as limited

**How it showed.** Found by an independent tester (a model), at a member in manual mode. A rule for UDP source port 123
was approved, and one for port 1900 was not. `bifrost_unlimited_entries` was 0, and the console showed 100% limited. The
console did the same for two hosts of one incident.

**Cause.** The gauge compared only vectors and destinations, and the console only vectors.

**Fix.** A rule covers an order only if it contains that destination, and no port, length, protocol, flags or window conflict.

**Left.** Signatures that differ only in ranges or source prefixes, or that have different fields, count as one flood's.

**Test.** `UnlimitedEntriesTest.RuleCoversOnlyItsOwnPorts`, `test_rule_covers_only_its_destination_and_ports`.
