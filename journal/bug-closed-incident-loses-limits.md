# A closed incident lacked its ended limits and drops

**How it showed.** Found by an independent tester (a model). An incident that was closed after its limits had been
withdrawn listed none. After a lift and a restore, it showed 856,429 of 2,769,532 drops.

**Cause.** The close stored the leases that the driver still tracked, each with the counter of its rule's current
installation.

**Fix.** Each replica derives a history of the limits from the reports, which the snapshots store. A count that falls
after the rule has ended, or by half after 15 s, starts a new installation. A smaller fall does not, because a member's
replicas may be one listing apart.

**Cost.** The total is a lower bound: it lacks each installation's drops after the last status query.

**Test.** `StoredFindingsTest.CloseAfterWithdrawalAndRestartListsEndedLimit`,
`StoredFindingsTest.DropCountCoversEveryInstallationOnce`.
