# Clients were limited whenever a probe did not detect a split

**Found by** an independent tester (a model), on real daemons with per-packet load balancing over two links to the victim.

**Symptom:** An entry with only clients was limited to 2 pps in three cases: 2 s after both probes restarted, with no fault if the
victim answered on each SYN's link, and when other entries' clients were balanced per flow.

**Cause:** A handshake counted as incomplete if its own probe had no ACK. The probe discounted such handshakes only after it had
[inferred a split](bug-per-packet-balancing-fails-handshakes.md) from answers and ACKs without a SYN. That takes seconds after a
start, gives one figure for all entries, and has no input if answers follow their SYNs.

**Fix:** A handshake is incomplete only if no link has its ACK. A probe reports the number that would complete each handshake, and
retains hashes of its ACKs. If several links carry the victim's traffic, the manager asks their probes for the sampled handshakes' ACKs
before it uses a measurement.

**Rejected:** Counting ACKs without an answer as evidence of a split. One probe cannot tell them from those of established connections,
or from forged ones.

**Failed attempt:** 32-bit hashes of the ACKs. An independent tester (a model) showed that 250,000 unrelated ACKs a second then complete
one or two forged SYNs per round, which raised a rule from 11 to 16,800 pps for up to 14 s. The history now has all 64 bits.

**Cost:** One more request to each of those probes per round, up to 16 MiB per probe and direction, and 8 bytes per retained sample.
Three optional fields on the wire, between a member's own
managers and probes. With older ones, the outcomes are as before.

**Left:** An ACK is still missing if its link has no working probe or carries nothing that the incident's filter matches, or if
that probe samples its ACKs (above 524,000 per second) or has had 2 million since. A probe's detector, profile and verified sources use only its own link.
A late mirror on the other link is [fixed](bug-late-mirror-limits-split-clients.md).

**Test:** `SplitHandshakeTest`, `AckHistoryTest`, `HandshakeTest.AwaitedAcksWithoutTheirNumbersAreRefused`.
