# Joins, merges and aggregates discarded tolerated rates

**How it showed.** Found by an independent tester (a model). A host's `tolerated_pps` got 200 and had no effect inside a
prefix's incident. After the first fix, a second tester found three more cases: a repeated prefix alert replaced the
host's rate, a later prefix alert without a rate cut 1,000 pps to 11, and a full member's aggregate passed 11 pps
instead of 600.

**Cause.** An incident had one rate. The first fix stored a repeated alert's rate like an update, ignored inner rates
older than the prefix's alert, and read only the records of one incident.

**Fix.** Each destination has a rate, and a repeated alert's is marked in its event. A prefix without a rate takes the
sum of those inside it. An aggregate sums over the alerts that it covers, in any incident.

**Cost.** One optional field in the stored event. A replica of release 0.4.0 reads such an event as an update.

**Test.** `MergeTest.ToleratedRateOfJoiningAlertTakesEffect`, `MergeTest.RepeatedPrefixAlertKeepsToleratedRateOfHost`,
`MergeTest.PrefixAlertWithoutRatePassesToleratedRateOfHost`, `CapacityAggregateTest.ToleratesSumOfItsHostsRates`.
