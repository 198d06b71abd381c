# A partial BMP table withdrew a prefix again and again, and an old one came back at a restart

**Found by:** an independent tester (a model).

**Symptom:** With a router whose table takes 25 s, one replica's restart withdrew an unchanged prefix 9 times, for 138 s in total.
A restarted replica also protected a withdrawn prefix again for 10 s.

**Cause:** A transfer counted as complete 10 s after the last *published* prefix had arrived, although other routes still came. The other replica took the partial table for a
[conflict](bug-stale-bmp-session.md) and closed its own session, and the two alternated. A new session also copied the disk's publication, and published it under the present time.

**Fix:** Only a complete table replaces a publication. A transfer lasts while updates arrive for any peer, table and family without an End-of-RIB.
Until then, a session amends the latest publication and keeps its time, so an amendment of an old disk's list loses to the later list.
It withdraws only a prefix that the router has withdrawn and that no other peer can still announce.

**Cost:** A router that sends no update, or sends updates [at a transfer's rate](bug-bmp-transfer-without-end-of-rib.md) and no End-of-RIB, keeps the prefixes that it no longer has for 30 minutes.
An announcement whose amendment has lost awaits the session's next change or the transfer's end.

**Left:** A transfer that stalls for 10 s on a live connection counts as complete, since some routers send no End-of-RIB.

**Tests:** `BmpSessionTest.TransferIncludesEveryUpdateUpToItsFamilysEndOfRib`, `PartialTableWithdrawsNoPrefixThatAnotherPeerMayStillAnnounce`;
`BmpStationTest.PartialTableDoesNotReplaceAPublicationThatIsInTransit`, `PartialTableKeepsAnotherReplicasPrefixesInEveryPublication`.
