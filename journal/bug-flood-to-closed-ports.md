# A SYN flood to closed ports or unused addresses was legitimate

**Found by** an independent tester (a model), on real daemons.

**Symptom:** 1,000 ordinary SYNs per second to random ports, or to all addresses of a /24, entered on a link with clients. It was never named, because "its handshakes complete".

**Cause:** A SYN without a SYN-ACK has no outcome, so the clients' handshakes stood for the flood too.

**Fix:** SYNs to 16 or more addresses or ports without any handshake in the window get a rate test of their own: the link's ceiling, and 8 times its earlier
peak. They do not count as clients in the rule's rates or at its renewal. This needs over 8 handshakes per answering service, so that saturated servers do not look unused.

**Regression:** Another tester (a model) showed that clients of many hosts were then limited after a reroute, because a flood's handshakes at one service
satisfied that mean. The test now needs most of the link's completed handshakes to be at such services (`ReroutedClientsOfManyHostsAreNoFlood`).

**Open:** A flood to 2 to 15 such services, or on a link with clients of many hosts, needs a signature.

**Tests:** `UnansweredServicesTest.FloodToUnusedAddressesIsLimitedAlthoughItsLinksClientsConnect` and `CrowdOfManySaturatedServersIsNoFlood`.
