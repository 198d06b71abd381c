# A ceiling missed a rise in the probe's fifth second

Found by an independent tester (a model). Simulated clients that rose then were limited below their earlier peak.

**Cause.** Learning ended with the whole second that reached 3.9 s, although the promise says 5 s.

**Fix.** The last second before 5 s is learned too, overlapping the earlier ones. The ceiling is available as early as
before, and rises at 5 s. A learning probe ends a time slice at 5 s.

**Rejected.** Learning one more whole second reached beyond 5 s and learned a flood that began then, which an existing
test showed. A first fix applied the fifth second 8 s later, like any rise, so an alert within that time discarded it.

**Cost.** A flood that begins in the fifth second is learned, like one in the first four.

**Test.** `CeilingTest.CoversARiseInTheFifthSecondInEveryTickPhase` and
`CoversARiseInTheFifthSecondAtAnAlertInTheSixth`.
