# An atomic fragment header hid an IPv6 SYN flood

**Found by:** an independent tester (a model).

**Symptom:** With 8 more bytes in each SYN, an answered flood was `legitimate`, and the detector opened nothing.

**Cause:** The flow's rank read the offset of an IPv4 source, where an IPv6 digest input has its fragment identification. The SYN's key
then differed from its answer's, so only the clients' handshakes had outcomes.

**Fix:** The rank of an IPv6 flow uses only its ports.

**Test:** `HandshakeTest.Ipv6SynWithAnAtomicFragmentHeaderHasAnOutcome`.
