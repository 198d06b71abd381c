# A late mirror got clients with split paths limited

**Found by** an independent tester (a model), on real daemons with per-packet load balancing over two links to the victim.

**Symptom:** One link's mirror wrote only every 2.5 s. An entry with only clients got a rule of 2 pps.

**Cause:** The manager [asks every link's probe](bug-undetected-split-limits-clients.md) for the missing ACKs, and took "not found"
for "not sent". Until a late mirror delivers, its link looks idle, so its input reports no gap either.

**Fix:** An ACK that may still arrive is no evidence. Each probe reports through which time it has read its ACKs. That is its mirror
delay ago, or the start of a silence that its last 16 segments make improbable or that follows late packets. With several active
links, later handshakes are left to the next measurement, whether complete or not.

**Rejected:** Discarding the outcomes near another link's gap. Such a mirror is nearly always in a gap, so only ceilings would remain.
Discarding only the incomplete ones lets clients [vouch for a flood](bug-clients-vouch-for-flood-on-split-paths.md).

**Failed attempt:** Counting each ACK as a segment. An independent tester (a model) showed that a periodic download then passed for a
late mirror, and delayed names by up to 6 s. The ACKs that a probe processes together now count once.

**Cost:** While outcomes wait, the estimate of the clients' rate varies widely.
If a busy link of the victim falls silent, new outcomes wait for up to 6 s. One optional field between a member's own nodes.

**Left:** A mirror that is silent for over 6 s [equals an idle link](ambiguous-observations.md), and waiting longer would break L4.

**Test:** `LateMirrorTest`, `StallDetectorTest`, and `TwoVictimLinksTest.FloodThatStartsAsALinkFailsIsNamedInTime` for the cost.
