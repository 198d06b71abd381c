# A slow member stayed unreached after its outage

Found by an independent tester (a model). With a round trip of 300 ms, three healthy members were listed as `timeout`
over 30 s after a relay had restarted.

**Cause.** A round does not await members that the previous one missed. Their answers arrived after the next round's
first outcome and were ignored as outdated, so they were never awaited again.

**Fix.** An answer to any round shows that a member runs, so the next round awaits it.

**Incomplete fix.** At first, only the answers to a superseded round counted. If they arrived just before the next round's
first outcome, that outcome listed their members again. The driver then lacked a majority in every round, and three
replicas kept taking over from each other for a minute, in 4 of 6 runs. Now any answer since the latest round's start counts,
also toward the majority until that round has ended.

**Cost.** That round takes as long as the slow member.

**Test.** `RoundPacingTest.MemberThatAnswersASupersededRoundIsAwaitedAgain`,
`RoundPacingTest.MembersThatAnswerDuringTheNextRoundAreAwaitedAgain`.
