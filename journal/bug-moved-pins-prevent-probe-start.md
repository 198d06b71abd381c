# An enforcer's new `pin_directory` kept a probe from restarting

**Found by:** an independent tester (a model).

**Symptom:** The probe took its own dispatcher for another application's XDP program.

**Cause:** The enforcer moved the dispatchers' pins of all interfaces.

**Fix:** It copies them, so a probe finds its dispatcher in either directory.

**Cost:** The unused pin holds its array until a reboot.

**Tests:** `XdpLimiterTest.ChangedPinDirectoryLeavesAProbesStagesInBoth`.
