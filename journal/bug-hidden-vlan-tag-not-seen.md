# A hidden VLAN tag gave "not seen"

**Found by:** A tester, a model.

**Symptom:** With `split = "vlan"`, all of 100 packets behind a VN-Tag, 802.1BR or MACsec header were "not seen" in a complete trace. So were those
of an `xdp` input on a bond whose port strips the tags.

**Cause:** A frame whose first header was no VLAN tag counted as untagged, although its tag was only unread. The check for `rxvlan` read the bond's flag,
but the program runs on the ports. An enforcer's `vlan_id` had the same check.

**Fix:** A frame is untagged only if a known payload follows its port tags. Otherwise it is a gap of every link, also with `direction = "vlan"`.
Probes and enforcers share one check, which includes the ports.

**Cost:** One untagged frame of an unknown EtherType is now a gap of all links of a split input, as it is of the one link without a split.
A port that starts to strip tags is noticed after up to 100 ms.

**Tests:** `SplitDispatcherTest.FindsTheVlanBehindAPortTagAndReportsAnEncryptedOneAsAGap`, and `XdpLimiterTest.VlanLinkIsRefusedWhileAPortStripsItsTags`,
in which a bridge stands for the bond. The tester's script for a real bond was not repeated.
