# Periodic bursts pass for a stalled mirror

**Found by** an independent tester (a model), on real daemons. It is a regression of
[the fix for stalled inbound mirrors](bug-stalled-inbound-mirror-names-transit.md).

**Symptom:** An otherwise idle probed link sent the victim 400 to 500 datagrams at once every 6 s, and then 80 pps for up to 1.8 s. On an unprobed
link of that member, a flood of 15 to 20 pps, or a pulse of 1,000 pps between two bursts, was never named (four runs) or only after 22 to 26 s (two).
Steady floods of 40 pps and more were named.

**Cause:** `SilenceTracker` takes each pause that ends with a burst for a stall. `remove_possible_arrivals` discards the samples of that time
permanently, although the supposed backlog has been recorded by then and could be searched.

**Fix:** None yet.

**Test:** `PeriodicBurstTest.KnownIssuePeriodicBurstsHideAnUnprobedEntry`, and `JobWithoutBurstsHidesNoUnprobedEntry` as its control.
