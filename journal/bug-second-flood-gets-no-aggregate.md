# A second flood on the same hosts got no aggregate

**Found by** a tester (a model). 64 hosts got 15 pps and an alert each, and their aggregate removed 99%. It retired after the flood, while the incident stayed open.
The same flood and alerts then gave no rule in 45 s, since each host alone is within its budget.

**Cause.** Only the opening of a record looked for a dense group. A repeated alert joins its host's record.

**Fix.** An alert for a target that had none for 10 s looks for one too. The search is linear in the open targets, as for a new alert, and further alerts of that flood skip it.

**Test.** `AggregatedHostsTest.RepeatedAlertsOfASecondFloodOpenTheAggregateAgain`.
