# MSS clamping changes a packet's digest

**Found by:** an independent tester (a model).

**Symptom:** A SYN flood without options crossed a router that inserted one. Every link upstream of it answered "not
seen", and the incident had no ingress.

**Cause:** The digest covered the upper-layer length and the TCP data offset, which both count the options.

**Fix:** A packet keeps its identity across what routers do to it. The hash now ignores both fields of a TCP packet.
Samples still carry them for filters, so the wire format is unchanged. Everything that counts distinct samples uses the
identity, because variants of one packet would otherwise multiply one false match.

**Failed attempts:** Looking up a second variant of each SYN would need no new format, but it doubles the false-match
rate and covers only one option. It was not built.

**Cost:** Segment format 2. Buckets of format 1 answer with the old function, and 0.4.0 takes new records for a gap. A
probe of 0.4.0 upstream of such a router still misses those packets. The ingest cost was not measured.

**Test:** `LookupTest.PacketKeepsItsIdentityWhenRouterInsertsMssOption`, `KeyedHashTest` and `SegmentCompatibilityTest`.
