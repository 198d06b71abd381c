# Slow clients left no room for a download

**Found by** an independent tester (a model). Beside 20 persistent clients, the victim's next download was cut from 15 to 0.3 Mbit/s.

**Cause:** The clients took all 16 entries for connected hosts, and only an idle host [yielded](bug-connected-hosts-exhausted.md).

**Fix:** The list holds the hosts that can exceed a ceiling. The slowest yields to a host of twice its rate.

**Cost:** None measured.

**A 17th download** was judged by the ceiling, because a filter has at most 16 sources. Hosts of 100 pps or more now extend the list to 128.
Probes do not count a list of over 16, so the rest of the vector is then judged by its samples.

**Open:** A 129th download, or a 17th under 100 pps, is judged by the ceiling. Each host's check takes one of a probe's 256 pending requests.

**Test:** `FullHostTableTest` and `ManyTransfersTest`.
