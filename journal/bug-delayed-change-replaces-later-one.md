# A change that waited at a paused replica replaced a later one

**How it showed.** Found by an independent tester (a model). A lift timed out at a stopped replica and was repeated at
the other. The operator later reset the link. The first replica resumed and lifted it again. A waiting alert's
`tolerated_pps` likewise replaced a later update.

**Cause.** Overrides and rates were dated by their processing.

**Fix.** A request that has waited over 2 s waits for a current history. It gets status 409 if the same setting was
changed over 2 s after its arrival. Such an alert is accepted without its rate.

**Cost.** Such a request waits up to 3 s longer. Of two that waited with the same setting, the second can get 409.

**Left.** A replica that resumes into a partition does not know the later change. An alert that its sender retries
after the update is a new request, whose rate replaces the update as the manual says. The tester's case with a real
Alertmanager still ends with the alert's rate, probably for that reason.

**Test.** `DelayedRequestTest`.

**Expected failure.** `DelayedRequestTest.KnownIssueRetriedAlertReplacesLaterRate` repeats an alert at a restarted
replica, without a real Alertmanager.
