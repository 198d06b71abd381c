# Slow SYN-ACKs gave no handshake

Found by an independent tester (a model). With a round trip of 600 ms to the victim, a flood that only handshakes show
stayed `legitimate`.

**Cause.** A SYN was joined once, 250 ms after it passed, and discarded if it had no answer then.

**Fix.** Slow answers count. Up to about 2,048 unanswered SYNs of each batch wait for 4 s, with their sampling
probability. An answer to a retransmission goes to the retransmitted SYN first.

**Cost.** Memory for those SYNs during an unanswered flood.

**Test.** `HandshakeTest.SlowAnswersHaveOutcomes` and `AnswerBelongsToTheRetransmissionThatCausedIt`.
