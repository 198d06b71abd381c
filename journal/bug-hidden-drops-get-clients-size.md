# Drops before the probe had the clients' packet size

**Found by:** a tester (a model), on the daemons: an outbound entry read 13 Mbit/s for 2.

**Cause:** `LinkCounts::find_count` added a rule's hidden drops to the packet rate, but kept the mean size of the packets that passed, which were mostly clients'.

**Fix:** The drops get the size of the packets that their own rule passes.

**Test:** `LinkCountsTest.HiddenDropsHaveThePacketSizeOfTheirRule`.
