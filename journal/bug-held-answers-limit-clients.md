# Clients were limited while a partition held their SYN-ACKs

**Found by** `scripts/partitions.py 9001`, on real daemons. After a one-way partition, the SYN-ACKs of three links were held for
about 5 s. All three were named and limited.

**Cause:**

- A SYN can be a sample twice: uniformly drawn in one round, and with its outcome in the next. The search for retransmissions took
  the pair for a flood's copies and ignored that connection. So it found none when the victim sampled every SYN.
- Failures were final after 4 s, even if all of a link's clients had stopped connecting at once.

**Fix:** Two samples of a SYN within 10 ms count as one. A link has an outage if its SYNs are retransmitted and fewer than two
handshakes complete among the failures. Within five times its earlier peak, these failures are not final until 20 s after its last completed handshake.

**Cost:** A flood of that size that retransmits its SYNs is named after about 7 s instead of 3 s. If it also begins as the link's
clients stop, it equals an outage. It is then named and limited after about 23 s, which misses L4's deadline for the name
(`KnownIssueRetransmittingFloodThatReplacesClientsIsNamedLate`).

**Open:** The driver must have seen the link's clients connect. Clients that lose or delay only their ACKs retransmit no SYN, and keep the bound of 4 s.

**Tests:** `HeldAnswersTest.OutageOfTheReturnPathIsNoFlood`, and the retransmitting floods of `DelayedAnswersTest`.
