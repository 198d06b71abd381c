# A flood on one IPv6 /64 got a rule for its whole /48

**Found by** an independent tester (a model).

**Symptom:** A flood to random addresses of one /64 was limited on the /48, and a host in another /64 lost 92 to 96% of its packets.

**Cause:** The detector summed hosts directly into /48s, although ceilings exist for each /64.

**Fix:** It checks each /64 between the two.

**Cost:** One more pass over the IPv6 destinations of a prefix that is above its threshold.

**Test:** `FloodDetectorTest.NamesAFloodedIpv6NetworkAndNotItsSite`. `FindsFloodsSpreadOverASubnetOrAPrefix` had expected the /48 for that traffic, and now floods 50 networks.
