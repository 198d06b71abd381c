# A replica with a dead BMP session republished its old table for good

**Found by:** an independent tester (a model).

**Symptom:** With the path from the router to one replica cut, a neighbor switched between the old and the new table about twice a second.

**Cause:** A replica answered each of the other's publications with its own table under a newer time, and never noticed that its session was dead.

**Fix:** A replica publishes only after its own session's changes. If another's table still differs 10 s later, it closes the session, and the router sends its current table.
TCP keepalives end a dead session after 8 s, before the 10 s after which an interrupted transfer would count as complete.
Answering after an acknowledged keepalive was rejected: the router's data may still await a retransmission.

**Failed attempt:** A session that ended also published its last second's changes. A tester showed that a paused replica then replaced the current table with its stale one, and that
a Peer Down before a Termination withdrew all prefixes. That part is undone, so those changes await the next session. With a fixed 10 minutes between refreshes, a second conflict lasted that long.

**Left:** A replica that resumes can still publish before it reads its session's end. In the tester's two pauses, the table was then wrong for 0 and 21 s (20 and 59 s before the undoing; 0 s before the fix).

**Cost:** One keepalive a second per idle session. Replicas with different filters each make the router send its table again, at intervals that double up to 10 minutes.

**Tests:** `BmpStationTest.SilentSessionDoesNotReplaceAnotherReplicasPublication`, `EndedSessionDoesNotReplaceAnotherReplicasPublication`. The keepalive and the closing have no test.
