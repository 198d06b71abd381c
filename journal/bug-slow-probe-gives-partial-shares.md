# A slow probe of the victim gave wrong shares and late names

Found by CI: `test_generated_scenario_is_limited_and_leaves_no_process`, under ThreadSanitizer, listed an entry of 18% with a share of 0.94.

## Causes

| Cause | Fix | Test |
|---|---|---|
| A request for samples failed after 110 ms if the probe had not answered a ping. A probe that is building that response answers none, so a slow one never supplied samples | The request has its whole timeout of 1 s | `SampleRequestAwaitsProbeThatIgnoresPingsUntilItsTimeout`, which replaces a test of the early failure |
| The first measurement waited only about 30 ms for further probes | It waits for all | `FirstRoundAwaitsAllProbesOfTheVictim` |
| A lookup is skipped after 180 ms in the same way, in every round | Not for 60 s after a probe has answered late | `RoundAwaitsProbeThatHasAnsweredLate` |
| The samples of the remaining probes counted as the whole flood | Counts of the inbound edge links supply the rest | `ProbesThatSendNoSamplesDoNotInflateOtherEntries` |
| A new driver took samples from behind another driver's limits for the unlimited flood | It uses counts if the victim's rate has fallen, or only a lease shows an entry | `LimitOfAnEarlierDriverDoesNotInflateOtherEntries` |
| Uploads and the history counted an unreached member's entries as 0 | They count as unobserved | `SilentMemberKeepsItsPartOfAStream` |
| Merging stored findings or targets scaled the listed shares to a sum of 1 | The original total stays | `ShareKeepsTrafficWithoutANamedEntry` |

The new timing also showed that an early report postponed the chart's next point by up to 0.9 s (`ShowsChartOfDriverAfterIsolation`).

## Cost

A probe on an edge link of the victim's member that has just frozen delays the first round by 1 s, not 0.1 s.

## Measurements

The test's scenario under ThreadSanitizer, six labs at once on four cores of a machine with a load of 60 to 90:

| Runs | Before | After |
|---|---|---|
| Each version alone | 17 of 24 failed | 0 of 12 |
| Both versions together | 9 of 12 failed | 5 of 12 |

None of those five had a wrong share. Their probes took over 1 s per request, so four missed the deadline for names, and one placed
its last limit as the flood ended. That is the known issue of CPU shortage.
