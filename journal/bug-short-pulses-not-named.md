# Short pulses pass for rerouted traffic

**Found by** an independent tester and a developer (models), with default settings and kernel clients.

**Symptom:** After an alert without a vector, pulses of 3,000 ACKs in 0.5 s, every 30 s, were never named in three of four runs. The entry was
`legitimate` with `outside_signature`, although each pulse was over 10 times its link's ceiling.

**Cause,** from reading: A link's rise counts only if the victim's total has risen by half as much. `explains_surplus` compares the link's
highest second with a surplus that is a mean over up to 10 s.

**Fix:** The surplus also comes from the victim's highest second. It is at most the packets that the window has gained, so that a mirror's backlog gives none.

**Open:** The fix [limited bursts of clients](bug-client-burst-limited-as-pulse.md), so it is reverted beside another flood, and for ACKs and resets
while SYNs arrive. The tester's script failed even before that. Probably its web clients are connected hosts, and `count_group` discards the peak of a group that overlaps another.

**Expected failure:** `AckFloodTest.KnownIssueAckPulseBesideAConnectedHostIsMissed`. It shows only a missed first pulse: on simulated time,
a second one 30 s later is named.

**Test:** `InnocentTrafficTest.ShortPulsesAreNoReroutedTraffic`; `KnownIssueShortPulsesPassForReroutedTraffic` and `KnownIssueAckPulseBesideSynsIsMissed` for the open part.
