# A close stored no hold against the detector

**How it showed.** Found by an independent tester (a model). The detector reopened a flood that was closed between two
pulses, right after the replica's restart, or while the ingress's managers were down.

**Cause.** A hold needed a sign of the flood in the closing replica's findings of the last 10 s.

**Fix.** A rule at a member that does not answer counts if its flood was seen in the last 65 s. For 10 s after a restart,
so does a flood whose end is not stored. A limited flood that has resumed after a pause before is held until 51 s after
its last sign, which covers the promises' pause of 45 s. Another flood of that destination and vector within that time is held too.

**Incomplete fix.** Another tester (a model) showed that a pulsed flood got no hold after a lift, a revocation or a takeover.
Only a lease dated its last sign, and a new driver forgot that it had paused. The reports now date it too, and a driver
inherits that flag.

**Failed attempt.** Holding on any sign of the last 65 s also covered pulses. But a close 40 s after a flood's end then hid
the next flood for as long as that lasted, which another tester (a model) showed. It was undone.

**Left.** A close in the first pause that the driver sees does not hold. That pause and the end of a flood that another
one follows give the same observations. An attempt to hold in both cases hid the second flood
(`CloseAfterFloodDoesNotHoldAgainstDetector`).

**Test.** `PulsedFloodCloseTest`, `CloseRightAfterRestartHoldsAgainstDetector`, `CloseHoldsWhileRuleOfUnreachableMemberHidesTheFlood`,
`CloseAfterFloodDoesNotHideTheNextFlood`. `KnownIssueCloseBetweenTwoPulsesDoesNotHold` is an expected failure.
