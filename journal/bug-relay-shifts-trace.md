# A relay obtained a false "not seen" in a trace

**How it showed.** Found by an independent tester (a model). A relay moved the reference time of a query back by 6.5 s
and delayed the answer as long. An honest member then signed that it had not seen the packets, and the trace was
complete.

**Cause.** The origin cannot tell such a shift from a slow path, and the search window did not allow for it.

**Fix.** The signed ages in an answer bound the shift. If that bound exceeds 1 s, an ad hoc trace asks the member
again. The third attempt widens the window by the timeout, which no shift can exceed. Still open: a shift of up to 1 s,
which matters for a capture whose clock is over 3 s off, and the queries of incidents.

**Regression.** An honest slow path also got the third attempt. Its window exceeded the digests, so healthy members were
listed with gaps, as the simulator and another tester (a model) showed. The second attempt now allows for the first one's delay
of up to 3 s. Repeated answers no longer add to `searched_link_count`. A longer or growing delay still gets the third attempt, and
so a trace of old packets or at any time can list a healthy member as `expired` (`KnownIssueLastAttemptSearchesBeyondTheDigests`).

**Cost.** Members that are constantly over 3 s slow get three queries, the last with more false matches and gaps, and a
trace can take 24 s.

**Test.** `DelayedTraceAnswerTest`. `MisbehaviorTest.KnownIssueRelayShiftsReferenceWithinItsDelay` shows the rest.
