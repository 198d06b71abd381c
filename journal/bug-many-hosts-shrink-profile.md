# Beside many active hosts, established services became signatures

**Found by** an independent tester (a model), with default settings.

**Symptom:** 750 other hosts on the victim's link each got 1 pps in three vectors. During a SYN flood elsewhere, DNS clients with 9% of
the victim's UDP quadrupled. Their port became a signature, and their link lost up to 60% of its packets (L2).

**Cause:** A full profile divided 16,384 samples equally among all hosts and vector sets, which left the victim's UDP about 7.
A service without one of them had almost no weight. The protection of rare ports applied only from 16 samples.

**Fix:** A further 8,192 samples are divided by packet count, so no host has fewer than before. A small share keeps up to 4 rare ports
with their exact weights, in at most half of its samples.

**Cost:** A full profile is resampled up to twice as often. Its maximum size and its format are unchanged. Among thousands of equally
busy hosts, a host can still lose a minor length, window or TTL, or its fifth minor port.

**Tests:** `CrowdedProfileTest.BusyHostKeepsAMinorHeaderValueBesideQuietHosts` and `HostKeepsAMinorServiceBesideEquallyBusyHosts`.
