# Clients behind a queue of seconds were named and limited

**Found by** a tester, a model, with a queue of 10 s beside another link's SYN flood. The [wider search](path-delay.md) moved the wrong limit from the member's outbound link to the clients' own entry.
The simulator's `queues` family then showed it with standing, draining and bursty queues of 1.5 to 5 s.

**Cause.** An ACK waits as long as its SYN did. The victim's probe reports an outcome after a timeout that it learns only from the late ACKs, and ignores those after 9 s.
Failures counted once they had lasted 4 s. A member that decides on a query's arrival did not even wait for that.

**Fix.** In a widened round, the buckets show how long each entry's packets took. Behind a queue, failures without concurrent completions are treated as delayed clients, at any age.
From a measured 2.5 s, all failures are. Widened rounds carry no order, so only the victim decides. In other rounds, a member leaves failures without concurrent completions to the victim (`queues` 29).

**Failed attempt.** Adding the queue's delay to the 4 s passed the tester's case, but 4 of 100 schedules still limited clients: their retransmissions exceeded the link's peak.

**Cost.** Behind a queue, a SYN flood under 6 times its link's earlier peak and 10 times the victim's clients can stay `undecided`. For 60 s after a queue, a new limit takes one more round trip.

**Tests.** `PathDelayTest.ClientsWhoseAcksAreQueuedAreNoFlood` and `SynFloodBesideQueuedClientsIsLimited`, and the `queues` schedules.
