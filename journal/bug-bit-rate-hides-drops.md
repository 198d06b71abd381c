# Behind a bit rate, the drops were missing from the entry's rate

**Found by:** A tester, a model, with an XDP rule that had both `rate_bps` and `rate_pps`.

**Symptom:** A flood of 1,400 pps showed as 500 pps and `passed`, while its rule dropped 64%.

**Cause:** Hidden drops count only while the rule is saturated, and both that test and the state `passed` read only the packet rate.

**Fix:** Both also compare the count's bits with `rate_bps`.

**Cost:** None.

**Tests:** `LimitStatesTest.BitRateLimitsAFloodBelowThePacketRate`.
