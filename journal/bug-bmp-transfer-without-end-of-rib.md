# After FRR's start, BMP withdrawals were ignored

**Found by:** an independent tester (a model), with FRR and a transit peer that sent an update every 2 s.

**Symptom:** A customer's withdrawal was not applied in 45 s. It was a regression of the fix for [partial tables](bug-bmp-partial-table.md).

**Cause:** FRR sends no End-of-RIB for a peer that comes up after the BMP session, so each of that peer's updates extended the transfer, for up to 30 minutes.

**Fix:** Only the first update, one that changes a selected prefix, and every 100th extend the transfer.

**Cost:** A transfer of less than 10 updates a second without a selected prefix counts as complete.

**Left:** Peers without an End-of-RIB that keep sending 10 or more updates a second still extend the transfer.

**Test:** `BmpStationTest.PrefixThatIsNotAnnouncedAgainIsWithdrawnDespiteInfrequentUpdates`, which takes the 10 s of the real timer.
