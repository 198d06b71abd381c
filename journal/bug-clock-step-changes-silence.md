# A clock step changed a silence

**Found by:** a tester (a model), on the daemons.

**Symptom:** A step of two hours lengthened or ended a `silence_s` of 60 s.

**Cause:** The register has a wall time, which was compared with the wall clock.

**Fix:** Each process also runs the silence on its monotonic clock. If it learned of the silence long after its start, as after a
restart, the earlier of the two ends applies.

**Left open:** A tester (a model) showed that a forward step after a restart still ends the silence. The process cannot tell that step from the
correction of a clock that was behind at its start, and trusting the start would then silence the detector beyond `silence_s`.

**Cost:** A restart while the register is still dated in the future begins its duration again.

**Tests:** `test_clock_step_does_not_prolong_a_silence`.
