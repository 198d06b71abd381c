# A replica with a dead BMP session republished its old table for good

**Found by:** an independent tester (a model).

**Symptom:** With the path from the router to one replica cut, a neighbor switched between the old and the new table about twice a second.

**Cause:** A replica answered each of the other's publications with its own table under a newer time, and never noticed that its session was dead.

**Fix:** A replica publishes only after its own session's changes. If another's table still differs 10 s later, it closes the session, and the router sends its current table.
TCP keepalives end a dead session after 8 s, before the 10 s after which an interrupted transfer would count as complete.
Answering after an acknowledged keepalive was rejected: the router's data may still await a retransmission.

**Failed attempt:** A session that ended also published its last second's changes. A tester showed that a paused replica then replaced the current table with its stale one, and that
a Peer Down before a Termination withdrew all prefixes. That part is undone. With a fixed 10 minutes between refreshes, a second conflict lasted that long.

**Second fix:** A replica that resumed still published before it read its session's end, and the table was wrong for up to 21 s. A publication and a transfer's end now wait until the loop
has run for 100 ms without a pause or unread input. A session that ends publishes its last announcements as an [amendment](bug-bmp-partial-table.md), and only to this replica's own publication. It withdraws nothing.

**Left:** If the path is cut silently during a pause, the resumed replica publishes what it had received, unless the keepalive has ended the session.

**Cost:** A change is published 100 ms later. One keepalive a second per idle session. Replicas with different filters each make the router send its table again, at intervals that double up to 10 minutes.

**Tests:** `BmpStationTest.SilentSessionDoesNotReplaceAnotherReplicasPublication`, `EndedSessionDoesNotReplaceAnotherReplicasPublication`, `EndedSessionDoesNotReplaceAPublicationThatIsInTransit`,
`LastAnnouncementOfASessionIsPublished`, `PeerDownBeforeATerminationWithdrawsNothing`. The keepalive, the closing and the pause have no test.
