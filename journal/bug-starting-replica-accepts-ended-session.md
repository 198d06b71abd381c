# A starting replica obeyed a session that was signed out

**Found by:** an independent tester (a model).

**Symptom:** A client that retried during a replica's start opened an incident for a removed person, in 5 of 5 restarts.

**Cause:** The check read only the local registers. A replica that has not caught up, or is cut off, lacks a sign-out that the others confirmed.

**Fix:** A session's request reads a majority first, and gets 503 without one. With one or two nodes, a node that has caught up has every confirmed write, and needs no read.

**Cost:** One round trip inside the member per request of a session. If one of three nodes is down and another restarts, only static tokens work until the first returns. The restarted node may have lost the only other copy of a sign-out.

**Test:** `test_sign_out_in_any_case_holds_at_a_replica_that_missed_it`.
