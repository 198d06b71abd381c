# A flood that an upload named had the share of its link's earlier traffic

Found by the simulator: L1 in `varied` 241104549, 251114573 and 771300827.

**Cause.** An upload added a rate only for a link without one. If the victim's earlier rounds had traced clients to that link, a flood
that began after those rounds was listed with the clients' share.

**Fix.** If an upload shows over twice a named inbound link's share, the link gets at least the packets that matched, up to its
probe's count.

**Test.** `ShareTest.UploadRaisesShareOfFloodThatIsNewerThanTheVictimsSamples`: 0.29 instead of 0.03, for a true share of 0.26.
