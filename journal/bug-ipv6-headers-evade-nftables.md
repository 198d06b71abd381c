# Unusual IPv6 extension headers evaded nftables rules

**Found by:** an independent tester (a model).

**Symptom:** Two floods passed an `active` rule entirely: fragments with an atomic fragment header before the real one, and packets
whose destination options header is longer than the packet.

**Cause:** nftables reads the first fragment header, and the probe the last. `meta l4proto` skips an overrunning header, which the
probe takes for the protocol.

**Fix:** An atomic fragment is exempt only if no extension header follows. A rule whose protocol is an extension header exempts only
packets that nftables can parse and that lack this header.

**Failed attempt:** `exthdr ... exists` missed headers that are cut within their first bytes, as a second tester (a model) showed.

**Cost:** Such a rule also limits packets with a valid header of that type, because nftables cannot compare two lengths.

**Test:** `NftablesIpv6Test.LimitsUnusualExtensionHeadersAsTheProbeReadsThem`.
