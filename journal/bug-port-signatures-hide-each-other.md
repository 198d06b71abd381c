# A flood from several source ports was legitimate on a busy link

**Found by** an independent tester (a model), as a regression of [this fix](bug-evicted-host-is-silent.md).

**Symptom:** Beside 0.8 Mpps to 60,000 hosts, 8 of 8 hosts with a flood from four source ports got no rule. The verdict was `negligible_share`.

**Cause:** Each port with a tenth of the traffic became a signature. Without normal packets, `normal_ratio` was 1, so a signature needed over half of its link's samples.

**Fix:** The ratio is 0 if the profile may have missed the vector, because the unseen rate already bounds the clients. A port needs 40% of the remaining traffic,
so that a flood from many ports does not exhaust the signatures.

**Cost:** A flood from three or more equal ports gets a rule on the whole vector, which also matches the clients that the profile lacks.

**Test:** `BusyVictimLinkTest.FloodsFromSeveralSourcePortsAreLimited`.
