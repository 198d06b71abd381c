# A flood that saturated the victim's link was legitimate

**Found by** an independent tester (a model), with default settings and kernel clients.

**Symptom:** 4,000 SYNs a second filled a link of 1 Mbit/s. Their entry was never named, because "its handshakes complete".

**Cause:** The queue's drops made the member [sample its inbound links](bug-filtered-flood-not-sampled.md), whose handshakes then
replaced those of the victim's link. The answers to forged sources left by another route, so only the clients had outcomes there.

**Fix:** Rates come from where the whole flood is visible, and handshakes from where the answers are. If the outbound probes show a quarter
more incomplete handshakes than the inbound ones, their handshakes join the inbound samples, without weight of their own.

**Rejected:** Alternating between the directions would count the clients in every round and the flood in every second one. Always taking the
outbound handshakes would let clients vouch for a flood that a SYN proxy answers.

**Cost:** Such a round has half as many uniform samples. The clients' rate is that which passes the queue.

**Test:** `IncidentTest.FloodThatSaturatesTheVictimsLinkIsJudgedByThatLinksHandshakes`.
