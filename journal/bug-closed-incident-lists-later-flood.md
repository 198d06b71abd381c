# A closed incident listed a later flood

**Found by:** a tester (a model), on the daemons.

**Symptom:** It showed the entry, the lease and 1,544 drops of the next incident.

**Cause:** A replica that lacked the close went on driving, and its snapshots were merged with the final findings. Only their
charts were truncated.

**Fix:** A snapshot that continues over 2 s after the close loses the entries and limits that its timeline first shows after the
close, and its totals.

**Tests:** `PartitionedDriverTest.ClosedIncidentListsNoLaterFlood`.
