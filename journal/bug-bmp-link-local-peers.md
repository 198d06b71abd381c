# BMP peers with one link-local address counted as one peer

**Found by:** an independent tester (a model), with FRR and two customers at `fe80::2`.

**Symptom:** One customer's Peer Down withdrew the other's prefix.

**Cause:** A peer's key was its type, distinguisher and address, but a link-local address is unique only per interface.

**Fix:** The key of a link-local peer includes its ASN and BGP identifier. Other peers keep their key, so a Peer Down whose identifier is already reset still applies to them.

**Left:** The per-peer header cannot distinguish two sessions with the same link-local address, ASN and identifier.

**Test:** `BmpSessionTest.PeersWithOneLinkLocalAddressDifferByTheirIdentifiers`.
