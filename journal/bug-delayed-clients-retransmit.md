# Slow clients that retransmit were limited

**Found by:** an independent tester (a model), with kernel clients at a round trip of 2.9 s, and by `scripts/partitions.py 9001`, in
which a partition that had ended still held the SYN-ACKs of three innocent links.

**Cause:** Beyond a round trip of 1 s, clients retransmit their SYNs. The test of [the earlier fix](bug-delayed-acks-look-like-flood.md) had
turned that off.

- A probe measured a client's delay from the last SYN-ACK, so its wait stayed under 1 s, but it judged each SYN from its own answer.
- The retransmissions raise the link above its earlier peak, where failed handshakes counted at once.

**Fix:** The delay counts from the first SYN-ACK, if the client acknowledges that one within 4 s. If a link's failed SYNs are retransmitted, or no handshake completed while the others
failed, failures must last 4 s up to five times the earlier peak. The second sign holds only for 3 s, after which the first must show.

**Failed attempts:** Retransmissions alone come too late as a sign, because both SYNs must be samples. Waiting on every link within five
times its peak delayed a flood that is as small as its link's clients. Without the bound of 3 s, an independent tester (a model) showed that short
pulses on a link without clients were never named, and `visibility` 881000076 missed its deadline. Without that of 4 s, the same tester
raised the wait to 7 s by an outage of one link, after which a small flood on another was never named. Accepting any retransmission
on the link hid pulses at a saturated victim (`floods` 200101463).

**Cost:** Such a flood is named up to 5 s later if it repeats its SYNs, and 3 s later if its link's clients are absent. Where over 1% of the clients
lose a SYN-ACK, the wait for ACKs is up to 4 s.

**Open:** A delay of over 4 s that is not recognized as [an outage](bug-held-answers-limit-clients.md) can still be taken for a flood. Until its first ACK it equals a flood that repeats its SYNs
while the clients are absent, and L4 allows that one 10 s, including the time to collect its samples. `clients` 200003271, with pulses of 2 s at a
saturated victim, misses its deadline in 2 of 4 timings, probably since this fix.

**Tests:** `DelayedAnswersTest`.
