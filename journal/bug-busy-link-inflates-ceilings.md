# A busy link raised every host's ceiling

**Found by** an independent tester (a model), with 500,000 pps to other hosts.

**Symptom:** A reflection of 10 times its victim's peak was `within_budget`, and an entry with 15 times its link's peak was `within_ceiling`.

**Cause:** Ceilings came from 12,288 samples a second of the whole link, whose error bound is 0.36% of its rate: 7,100 pps at 2 Mpps.

**Fix:** Such a link also counts packets in 65,536 cells by host, TCP apart from the rest, and learns ceilings per cell. A collision only raises one. The lower
of the two ceilings applies once the watch's count is exact, because an estimated rate has the old error. See [the design](busy-links.md).

**Cost:** 1.3 MiB, and 64 KiB in the file of ceilings, per busy direction. A prefix still has the sampled ceiling, and a host's rare TCP vector shares the cell of its frequent one.

**Tests:** `BusyLinkCeilingTest`.
