# A close stored no hold against the detector

**How it showed.** Found by an independent tester (a model). The detector reopened a flood that was closed between two
pulses, right after the replica's restart, or while the ingress's managers were down.

**Cause.** A hold needed a sign of the flood in the closing replica's findings of the last 10 s.

**Fix.** Any sign of the last 65 s counts, and its age counts toward the hold's timeout. After a restart, a flood whose
end is not stored is taken to have lasted until the start.

**Test.** `CloseBetweenTwoPulsesHoldsAgainstDetector`, `CloseRightAfterRestartHoldsAgainstDetector`,
`CloseWhileIngressManagersAreDownHoldsAgainstDetector`, `PauseBeforeCloseCountsTowardTheEndOfItsHold`.
`CloseAfterFloodDoesNotHoldAgainstDetector` and `NewAlertEndsHoldAgainstDetector` took a pause of 20 s for the end of a
flood. The former now waits 80 s, and the latter checks the hold directly before and after the alert.
