# A burst of clients was limited as a flood pulse

**Found by** an independent tester (a model), with default settings and kernel clients. A regression of the fix for [short pulses](bug-short-pulses-not-named.md).

**Symptom:** Beside a SYN flood, 100 or 200 clients connected within 1 s on a link that had 0.5 per second. The link got a plain `tcp_ack` rule
in six of six runs, and lost up to 58% of its packets.

**Cause:** `estimate_pulse_pps` compared the highest second of ACKs with a level that grows only with the window's mean of SYNs. It also
applied where another flood explained the alert.

**Fix:** The highest second gives no surplus beside a labelled flood, or for ACKs and resets while SYNs arrive.

**Cost:** In these cases, short pulses without a signature are missed again.

**Open:** Before the fix for short pulses, the tester's script failed in one of four runs. The cause of that failure is unknown.
In simulation, UDP clients that rise from 5 to 800 pps for 1 s beside a SYN flood are limited with and without this fix
(`KnownIssueBurstOfUdpClientsBesideSynFloodIsNamed`).

**Test:** `InnocentTrafficTest.BurstOfTcpClientsBesideSynFlood`.
