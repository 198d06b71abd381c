# A mirror delay was forgotten after 75 s

Found by an independent tester (a model). A stream that stayed 8 s late gave "not seen" again.

**Cause.** A lasting delay was taken for a step of the sender's clock.

**Fix.** A delay is a gap for as long as it lasts. Only timestamps that go backward show a step.

**Cost.** A clock that is set back during a longer silence causes a gap until the sender reconnects; `doctor` says so.
The allowance for clock drift absorbs 1 s of delay in 1,000 s.

**Test.** `MirrorDelayTracker.DelayIsReportedForAsLongAsItLasts`.
