# An evicted host counted as silent, and got no signature

**Found by** an independent tester (a model), with 2 Mpps to 60,000 hosts and default settings.

**Symptom:** After an alert, the ordinary UDP clients of 7 to 12 of 14 quiet hosts were limited on a link without a flood, and lost up to 81%.
Under an NTP reflection, 5 to 9 of 12 such hosts got a rule on all UDP, which dropped 98% of their clients.

**Cause:** The profile table held 4,096 hosts at any link rate. A watch or a SYN-ACK added an evicted host again, without samples but with the
table's learned time, which the manager took for silence. Without that, the host had no profile, and no signature was searched.
Sampling alone has the same effect: a host that shares its partition with 86,000 pps gets one sample in 2,700 packets.

**Fix:** The table is sized from `link_rate_pps`, and keeps hosts during their incidents. Each profile carries the highest rate that
sampling and eviction may have hidden, and every consumer takes that for the normal rate of a missing vector. Without normal packets, a shared source port is the
signature. See [the design](busy-links.md).

**Cost:** By calculation, about 35 MB more for a full table, and a file of up to 14 MB per direction. New fields in the profile's message and file, which earlier releases ignore.
On a busy link, a new vector needs 8 times the unseen rate to be a signature.

**Tests:** `BusyVictimLinkTest`, `BusyLinkTest.EvictedHostIsNeverSilent`, `LinkRateSizesTheProfileTable`, `HostKeepsItsProfileDuringItsIncident`,
`LabelsTest.VectorThatTheProfileMayHaveMissedIsNoSignature` and `ReflectionOnAHostWithoutAProfileGetsItsPort`.
