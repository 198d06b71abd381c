# A ceiling missed a rise in the probe's fifth second

Found by an independent tester (a model). Simulated clients that rose then were limited below their earlier peak.

**Cause.** Learning ended with the whole second that reached 3.9 s, although the promise says 5 s.

**Fix.** The last second before 5 s is learned too, overlapping the earlier ones. It applies 8 s later unless an
incident opens, so the ceiling is available as early as before. A learning probe ends a time slice at 5 s.

**Rejected.** Learning one more whole second reached beyond 5 s and learned a flood that began then, which an existing
test showed.

**Cost.** None measured.

**Test.** `CeilingTest.CoversARiseInTheFifthSecondInEveryTickPhase`.
