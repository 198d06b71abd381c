# A complete BMP table lost to an older publication

**Found by:** an independent tester (a model), with a restored disk and a neighbor that was unreachable for 16 s.

**Symptom:** The neighbor's older list replaced the router's table for 49 s. It was a regression of the fix for [partial tables](bug-bmp-partial-table.md).

**Cause:** An amendment had published the same chunks under the disk's time, and equal chunks were not published again at the transfer's end.

**Fix:** A complete table's publication has at least the time of the transfer's end.

**Cost:** One more publication per BMP connection, with unchanged chunks.

**Test:** `BmpStationTest.CompleteTableThatEqualsItsAmendmentSupersedesAnOlderPublication`, which takes the 10 s of the real timer.
