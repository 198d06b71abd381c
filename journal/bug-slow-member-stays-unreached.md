# A slow member stayed unreached after its outage

Found by an independent tester (a model). With a round trip of 300 ms, three healthy members were listed as `timeout`
over 30 s after a relay had restarted.

**Cause.** A round does not await members that the previous one missed. Their answers arrived after the next round's
first outcome and were ignored as outdated, so they were never awaited again.

**Fix.** An answer to any round shows that a member runs, so the next round awaits it.

**Cost.** That round takes as long as the slow member.

**Test.** `RoundPacingTest.MemberThatAnswersASupersededRoundIsAwaitedAgain`.
