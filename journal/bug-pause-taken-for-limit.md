# A pause before a flood gave wrong first shares

Found by the simulator: L1 in `irregular` 771300109, which listed an entry of at most 0.5 with a share of 0.78. It was a regression of
[the fix for slow probes](bug-slow-probe-gives-partial-shares.md).

**Cause.** A driver took any fall of the victim's rate below its peak for another driver's limit, and then used the links' counts instead of
its samples. In a flood's first second, those counts differ with the time at which each probe answers.

**Fix.** The fall counts as a limit only while the traffic still enters the alliance.

**Test.** `ShareTest.PauseBeforeAFloodIsNotTakenForALimit`.
