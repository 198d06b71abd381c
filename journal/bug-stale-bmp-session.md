# A replica with a dead BMP session republished its old table for good

**Found by:** an independent tester (a model).

**Symptom:** With the path from the router to one replica cut, a neighbor switched between the old and the new table about twice a second.

**Cause:** A replica answered each of the other's publications with its own table under a newer time, and never noticed that its session was dead.

**Fix:** A replica publishes only after its own session's changes. If another's table still differs 10 s later, it closes the session, and the router sends its current table.
TCP keepalives end a dead session after 8 s, before the 10 s after which an interrupted transfer would count as complete. The changes of a session's last second, which were lost, are published too.
Answering after an acknowledged keepalive was rejected: the router's data may still await a retransmission.

**Cost:** One keepalive a second per idle session. Replicas with different filters each make the router send its table every 10 minutes.

**Tests:** `BmpStationTest.SilentSessionDoesNotReplaceAnotherReplicasPublication`, `PublishesTheLastChangeOfASessionThatEnds`. The keepalive and the closing have no test.
