# Clients vouched for a flood on split paths

**Found by:** an independent tester (a model), as a regression of the fix for
[per-packet balancing](bug-per-packet-balancing-fails-handshakes.md).

**Symptom:** With per-packet load balancing at the victim, a SYN flood of 150 times its link's peak was `legitimate` because
"its handshakes complete". Five connections a second with fragmented SYNs had the same effect on one link, and silenced the detector.

**Cause:** Once a tenth of the completions lacked their SYN, the probe reported only completed handshakes. Any link with a client
then completed all of its handshakes.

**Fix:** A client's ACK misses the link as often as its SYN does, but a flood's always does. The probe keeps a random part of the
missing ACKs, chosen so that clients have one per ten completions, and at least 3%.

**Failed attempt:** Choosing that part when a SYN is joined kept every missing ACK from before the split was known. A second
tester (a model) showed that the clean entry was limited again.

**Rejected:** Reporting no outcome at all would leave a crowd on such links to the ceilings.

**Cost:** On such links the victim's answer rate is understated, and a flood must be about as large as its link's clients
(two links), or ten times as large (eight links, or fragmented SYNs).

**[Fixed later](bug-client-rate-omits-other-links.md),** shown by the second tester: the clients' rate counts only handshakes whose SYN and answer pass one probe, so with four links the
class for verified clients dropped 24 to 32% of first SYNs. That other clients could hide a split is [fixed](bug-undetected-split-limits-clients.md).

**Test:** `SplitPathTest`.
