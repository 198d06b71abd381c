# A busy manager answered "not seen" for a capture with a wrong clock

**Found by** a tester, a model: a capture whose clock was 20 s slow, beside another upload of 150,000 packets, gave a complete trace without a match.

**Cause.** The check of the timestamps is a second trace. Its refusal, or a missing answer, counted as "the clock is right".

**Fix.** The trace then fails with 503 `busy`. **Cost:** under load, a capture that the member's own probes have not seen gets that status more often.

**Test.** `CaptureTimeCheckTest.RefusedOrUnansweredCheckGivesBusyAndNotAbsence`.
