# A close stored no hold against the detector

**How it showed.** Found by an independent tester (a model). The detector reopened a flood that was closed between two
pulses, right after the replica's restart, or while the ingress's managers were down.

**Cause.** A hold needed a sign of the flood in the closing replica's findings of the last 10 s.

**Fix.** A rule at a member that does not answer counts if its flood was seen in the last 65 s. For 10 s after a restart,
so does a flood whose end is not stored.

**Failed attempt.** Holding on any sign of the last 65 s also covered pulses. But a close 40 s after a flood's end then hid
the next flood for as long as that lasted, which another tester (a model) showed. It was undone.

**Test.** `CloseRightAfterRestartHoldsAgainstDetector`, `CloseHoldsWhileRuleOfUnreachableMemberHidesTheFlood`,
`CloseAfterFloodDoesNotHideTheNextFlood`. `KnownIssueCloseBetweenTwoPulsesDoesNotHold` is an expected failure.
