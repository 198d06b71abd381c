# Slow clients left no room for a download

**Found by** an independent tester (a model). Beside 20 persistent clients, the victim's next download was cut from 15 to 0.3 Mbit/s.

**Cause:** The clients took all 16 entries for connected hosts, and only an idle host [yielded](bug-connected-hosts-exhausted.md).

**Fix:** The list holds the hosts that can exceed a ceiling. The slowest yields to a host of twice its rate.

**Cost:** None measured.

**Open:** A 17th download of the others' rate is judged by the ceiling. A filter has at most 16 sources, also for members of 0.4.0, and
merging hosts into prefixes would excuse floods that forge their neighbors. No fix was tried.

**Test:** `FullHostTableTest.SlowClientYieldsToADownload`, and `KnownIssueSeventeenthDownloadIsNotConnected`.
