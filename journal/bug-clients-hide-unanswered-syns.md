# Clients of an open port hid a SYN flood from the detector

Found by an independent tester (a model). With 100 clients a second on port 443, 150,000 unanswered SYNs a second to
port 80 opened no incident.

**Cause.** 32 completed handshakes marked all of a host's SYNs as a crowd.

**Fix.** Handshakes vouch only for the SYNs to their own ports. If most SYNs go to other ports, the rate test applies.

**Rejected.** Counting only the completed SYNs themselves would report every crowd at a saturated server.

**Cost.** None measured.

**Test.** `FloodDetectorTest.CompletedHandshakesVouchOnlyForTheirPort`.
