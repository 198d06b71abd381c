# A periodic job that more than doubles a vector is a signature (open)

**Found by** an independent tester (a model), with default settings.

**Symptom:** A DNS job of 800 pps ran three times in the minute before a SYN flood elsewhere. Its link was named, and later runs at
600 pps passed 50 pps (L2 (b)).

**Cause:** The profile excludes every second above the base of a ceiling, even if a raise covers it. The job's port is therefore new, and a
signature that no profile packet matches needs no evidence from its link.

**Attempt:** Excluding only the seconds above the raised ceiling spares the job in the test below, and a constant flood of that rate is
still named. It was not adopted. The job has the same observations as a pulsed flood whose alert is 45 s late, which L4 (b) covers and the
change would spare too. Its effect on the simulated schedules was not measured.

**Not tried:** A job whose first run is over 10 minutes old can be distinguished. The profile could learn up to raises of that age.

**Tests:** `RiseBeforeAlertTest.KnownIssueJobAboveTwiceThePeakIsASignature`, an expected failure, and
`FloodWithAHeaderValueIsNamedWithinTheCeilingThatItRaised`.
