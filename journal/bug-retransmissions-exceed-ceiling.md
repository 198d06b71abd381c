# Retransmissions to an unreachable victim got innocent links limited

**Found by** an independent tester (a model), with default settings and kernel clients.

**Symptom:** While the victim was blackholed or answered no SYN, every link with clients was named and limited as `above_ceiling`.

**Cause:** Without answers, SYNs are judged by a ceiling of twice the earlier peak. An unanswered client sends each SYN up to seven times in 7 s.

**Fix:** The samples show whether a link's SYNs are retransmitted. If over a tenth are, the link may carry 8 times its earlier peak, as
with a crowd. L4 (c) begins at 10 times.

**Rejected:** Dividing the rate by the measured repeats. A round covers 3 s and a fraction of the packets, so it misses most of them.

**Cost:** Without handshakes, a SYN flood of 2 to 8 times a link's peak is not limited if it or enough clients retransmit.

**Left:** The samples must contain two retransmissions with their earlier SYNs. They do not if an unlimited flood takes most samples, or
if the victim's clients send tens of thousands of SYNs a second. An ingress of 0.4.0 decides the order in a query without this test.

**Test:** `InnocentTrafficTest.ClientsThatRetransmitToABlackholedVictim`, `RetransmissionsDoNotExcuseTenTimesThePeak`.
