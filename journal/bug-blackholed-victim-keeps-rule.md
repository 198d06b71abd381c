# A blackholed victim's clients keep a plain SYN rule

**Found by** a developer (a model), with a tester's script for [retransmissions](bug-retransmissions-exceed-ceiling.md).

**Symptom:** While the victim was blackholed, a rule was still in force 82 s after its flood.

**Cause (inferred):** Unanswered clients retransmit their SYNs, which keeps the link's count above the threshold, and no
handshake shows that they are clients. If the victim answers, the rule ends.

**Not fixed.**

**Test:** `LimitLifeCycleTest.KnownIssueClientsOfABlackholedVictimProlongPlainRule` is an expected failure.
