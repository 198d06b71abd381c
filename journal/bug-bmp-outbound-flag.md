# A BMP Peer Down with the O flag was ignored

**Found by:** an independent tester (a model).

**Symptom:** The peer's prefixes stayed protected.

**Cause:** The flag selected the ignored Adj-RIB-Out for every message type. RFC 8671 says to ignore it in a Peer Up and a Peer Down.

**Fix:** Only Route Monitoring messages use it.

**Tests:** `BmpSessionTest.IgnoresTheOutboundFlagOfPeerUpAndPeerDown`.
