# After a restart without the other replica, an alert undid a lift

**How it showed.** Found by an independent tester (a model). A narrower alert opened a second incident, which limited the
link that the stored incident had lifted.

**Cause.** Until another replica answers, no alert joins a stored incident, because that one may be closed. The new
incident had none of its settings.

**Fix.** The new incident reads the overrides and the rate of the stored one for as long as that is open.

**Cost.** The two were listed separately until the other replica returned, which [a later fix](bug-second-incident-after-restart.md) ended.

**Test.** `MergeTest.AlertAfterRestartWithStandbyDownKeepsSettingsOfStoredIncident`.
