# A correction of a sender's clock was a lasting mirror delay

**Found by:** an independent tester (a model), as a regression of the fix for lasting mirror delays.

**Symptom:** After the clock of a pcap sender was slewed back by 1 s, its healthy stream was `stalled` for over ten minutes.

**Cause:** The delay is measured against the fastest packet, and only 1 ms per second was forgiven.

**Fix:** Once packets have been on time by the probe's wall clock for 2 s, give or take 50 ms, that clock is the reference. This covers a sender on the
probe's host, and a clock that is corrected to the probe's time.

**Failed attempt:** Taking those packets themselves as the reference ignored the permitted latency, and let a growing delay move it.

**Left:** A sender whose clock is set back to another time sends the same bytes at the same times as one whose stream acquires that
delay. The probe answers `unknown`, which is the safe error, and its warning says to reconnect the sender. The tester's script
shows this case.

**Cost:** A lasting delay within 50 ms of the lead of the sender's clock is no longer a gap.

**Tests:** `MirrorDelayTracker.CorrectionOfTheSendersClockIsNoLastingDelay` and `KnownIssueSlewAwayFromTheProbesClockIsADelay`.
