# A flood waited 60 s after one with a signature had ended

Found by an independent tester (a model). An NTP flood ended. 12 s later, an ACK flood without a header value began on
another link, at 45 times that link's peak and 6 times the victim's. It was limited 58 to 62 s after its alert.

**Cause.** Beside a signature, other traffic may be a crowd, so its links get no surplus test. That lasted for 70 s after
the last sign of *any* limited flood, and for as long as the signature's rule remained.

**Fix.** A flood lasts through pauses of 45 s. Once the signature's own rules and samples have shown none for 48 s, the
surplus test applies again. The crowd factor stays for 70 s, because peaks retain the clients' retransmissions.

**Open.** Within those 48 s, the second flood still waits. Second ground truth: the NTP flood resumes after 45 s, and the
second one is a crowd on one link. The probes see the same packets until then, and L2 (c) forbids the limit that L4 (c)
demands. A new alert cannot decide, because a crowd causes one too. An alert that names the vector got a limit at once.

**Test.** `FloodAfterSignatureTest.FloodIsLimitedOnceTheLongestPauseHasPassed`, and the expected failure
`KnownIssueFloodWaitsWhileTheFirstMayHavePaused`.
