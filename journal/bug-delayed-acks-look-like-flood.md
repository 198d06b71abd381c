# A rise in the clients' delay looked like a SYN flood

Found by an independent tester (a model). A link of constant rate was named and limited when its round trip rose from 40
ms to 2 s.

**Cause.** The wait for an ACK follows the ACKs that have arrived, so the first slow ones count as missing. A plain rule
on ACKs has the same effect.

**Fix.** An ACK that may still arrive is no evidence. Within the link's earlier peak, failures count once they have
lasted 4 s. Comparing them with a fall in completed handshakes failed, because a young flood biases that estimate by
more than the fall.

**Cost.** Such a flood is named up to 5 s later. A member of release 0.4.0 still decides at once on the order in a
query. Clients that always lose 30% of their ACKs equal a flood that predates the probes, and are still limited.

**Test.** `InnocentTrafficTest.ClientsWhoseDelayRises` and
`LimitDecisionTest.FailuresWithinEarlierPeakCountOnceTheyAreFinal`.
