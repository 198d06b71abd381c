# An aggregate was retired while its hosts were flooded

**How it showed.** Found by an independent tester (a model). One of 16 flooded hosts got over 90% of the flood, or a larger
flood of another vector. 65 s after its host rule, the prefix's rule was withdrawn, and the other hosts were unlimited for
up to 8 s, or until a new approval.

**Cause.** The test of whether host rules match an aggregate's flood allowed a 10% error, and added all host rules of the
link, whatever they matched.

**Fix.** Only the part of a host rule within the aggregate's rule counts, once for each host. The aggregate's driver has both
counted in one query, so that they cover the same packets.

**Failed attempt.** Averaging the difference of two drivers' counts over 5 s kept the prefix rule beside a flood of 8,000 pps.

**Test.** In `AggregatedHostsTest`: `AggregateStaysWhileOneHostHasMostOfItsFlood`,
`HostRuleForOtherVectorDoesNotRetireAggregate`, `PrefixRuleEndsBesideLargeFloodOfOneHost`.
