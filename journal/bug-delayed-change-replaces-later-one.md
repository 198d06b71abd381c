# A change that waited at a paused replica replaced a later one

**How it showed.** Found by an independent tester (a model). A lift timed out at a stopped replica and was repeated at
the other. The operator later reset the link. The first replica resumed and lifted it again. A waiting alert's
`tolerated_pps` likewise replaced a later update.

**Cause.** Overrides and rates were dated by their processing.

**Fix.** A request that has waited over 2 s waits for a current history. It gets status 409 if the same setting was
changed over 2 s after its arrival. Such an alert is accepted without its rate.

**Incomplete fix.** Another tester (a model) showed that an alert's rate still replaced a later one if it had waited for a
stalled disk, if both had waited at one replica, or if the later one was an alert's. The rate is stored after the alert, so it is
now checked again then. A replica orders its own rates by their arrival, also before they are stored.

Alertmanager's retries and repetitions are new requests, and also replaced an update. A notification whose rate is the record's
latest alerted one now yields to an update after its `startsAt`.

A delayed lift also replaced a reset if the other replica was down on resumption. A change that has waited over 8 s now needs
a current history. And a delayed alert was compared with only the last 200 closes; it is now compared with all during its wait.

**Cost.** Such a request waits up to 3 s longer. While a replica is down, a change that has waited that long gets status 503.

**Left.** Without a current history, a change that waited under 8 s and an alert's rate still apply.

**Test.** `DelayedRequestTest`.
