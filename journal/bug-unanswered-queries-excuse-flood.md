# Unanswered queries to many servers excused a reflection flood

**Found by** an independent tester (a model). The victim sent 1,500 queries a second to thousands of servers that did not answer.
A DNS flood of 1,000 pps was never limited.

**Cause:** Probes reported only the 63 busiest servers. The queries to all others counted as answered.

**Fix:** Probes also report a uniform sample of up to 256 other servers. An upper bound on the fraction that those answer applies to all others.

**Rejected:** Extrapolating from the busiest servers. A resolver's retries make failed servers the busiest.

**Cost:** Up to about 10 kB more per sample response, and one optional field. With probes of 0.4.0, the result is as before.

**Test:** `OwnRequestTest.UnansweredQueriesToManyServersExcuseNoFlood`, and
`OtherServersRepliesAreNotLimitedWhileTheBusiestServersFail` for the opposite error.
