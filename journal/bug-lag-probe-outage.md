# A LAG's missing probe counted as a random loss, or as zero

**Found by:** an independent tester (a model).

**Symptom:** With one of a LAG's two probes stopped:

- A UDP flood on any link was not traced if the victim sent packets over that LAG. Every batch of samples was discarded.
- A flood of one flow on the stopped probe's member had neither an entry nor a boundary. Another LAG of the same probes, with 5% of
  the packets, got a share of 100%.
- The FlowSpec route of such a flood was withdrawn after about 43 s, because its rate read 0.

**Cause:** The merged response hid that a probe was missing. Samples succeeded without it while flow lookups failed, although the labeller
assumes that a failed probe leaves the next samples. Lookups reported a loss of 1/N of the packets, but a LAG loses whole flows. Rates
were the other probes' sum times N, also when that was 0.

**Fix:** `RateReport.missing_probe_count` marks such a response, and each consumer treats absence in it as unknown:

| Consumer | With a missing probe |
|---|---|
| Flow labels | A lookup fails only if it lacks more probes than the samples did. ACK lookups use the remaining probes |
| Attribution | Lost samples are a boundary unless the matches of their vector and of their source predict them (`lost_samples.cc`) |
| Counts | A count of 0, or one within the ceiling or the rule's rate on a limited link, is no count. Likewise for a reflection's requests |
| The victim's measurement | It is partial and incomplete, as with a failed link, so the inbound links are sampled too |
| The victim's own queries | An unknown sample counts as unchecked |
| Evidence | A response without a match is a failure, so a poll of an IXP port's peers leaves the rule's scope as it is |

Treating the whole link as unknown was the simpler option, but it gives up a flood of many flows, which the remaining probes can name and limit.

**Cost:** One optional field; both the requester and the LAG's manager must be upgraded. If a flood ends during the outage, a rule without a
drop counter lasts up to 10 minutes. A flood from fewer than about 100 sources gets a boundary beside its entry. A single flow on a working probe
is still overstated N times.

**Tests:** `MissingLagProbeTest`, `LinkCountsTest.LagWithAMissingProbeShowsAFloodButNotItsEnd`,
`FlowLabellerTest.LookupOnALagNeedsOnlyTheProbesThatSuppliedSamples`, `VictimMonitorTest.LagWithAMissingProbeMakesTheMeasurementIncomplete`,
`MultiLinkProbeTest.RemainingProbesAnswerFlowAndAckLookups` and `EvidenceWithoutAMatchIsUnavailableWhileAProbeIsDown`.
