# A flow record's packets were spread over the wrong time

**Found by:** Two testers, both models, with softflowd, pmacct and models of Junos and SRX.

**Symptom:** Total counts gave 2.0 Mpps for 500,000, and kept start times 47,000. With times in microseconds, or a cache that expires every 8 s, a steady
flood read 0 with spikes of 4 to 10 times its rate.

**Cause:** Every count was taken for a delta between the record's own start and end, in one of three units, and a flow without a duration for one of the last 2 s.

**Fix:** All of IPFIX's time elements are read. `FlowHistory` recognizes a flow's next record by its key and start time, subtracts totals, and takes the
time since the previous record. For a flow that it has not seen or has forgotten, it uses the active timeout that the others show. `ExportActivity`
learns an exporter's expiry period, over which its short flows are spread. A first version took any pause for a period, and read a ninth of the rate after an outage.
A tester found three more regressions: one long flow's active timeout was taken for a period, a session's last flow record froze its covered time, and totals with only
relative times were subtracted from those of a separate flow. Such totals now count as deltas.

**Cost:** 1 MiB for each exporter of flow records. Until a manager has seen two records of one flow, kept start times give too low a rate, and
until the second expiry, the first gives a spike.

**Tests:** `ExporterBehaviorTest`: `ReadsEachFormOfAFlowsTimes`, `TotalCountsGiveTheRateSinceThePreviousRecord`, `DeltaCountsMayKeepTheStartTimeOfTheirFlow`,
`PeriodicCacheExpiryGivesASteadyRate`.
