# A slow probe on an idle link of the victim's member delayed every entry

**Found by** a tester, a model, before the release of [adaptive timeouts](adaptive-timeouts.md). With a delay of 6 s, a second entry was named after 24 s. With 7.5 s, it was not named in 45 s.

**Cause.** Every call to a slow probe got its allowance, and a measurement awaited all probes in up to four serial steps.

**Fix.** A step ends 100 ms after its last response if each pending probe is over 1 s slower than those that supply the samples: the probes of the victim's own links, or else all with its traffic.
While no probe has its traffic, all are awaited. A late response still shows that its probe has traffic, so the next step can await it.

**Cost.** Such a measurement is partial, as with a failed probe.

**Tests.** `VictimMonitorTest.SlowProbeOfAnotherLinkDoesNotDelayTheMeasurement` and `SlowProbeOfTheVictimsLinkIsAwaited`.
