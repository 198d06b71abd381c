# A flood with hidden answers counted as clients

Found by the simulator (`visibility` 240207111). A link with 8 clients a second got a plain rule of 2,000 pps.

**Cause.** Answered SYNs stand for all SYNs at the victim. If only the clients' answers are visible, they also stand
for the flood.

**Fix.** A group's clients on a link are at most twice the group's sampled rate there. This helps where a signature
puts the flood in another group. A second flood that copies the clients is in their group, and the seed still failed at six of ten
timings. So if under a tenth of a vector's SYNs are answered and none is retransmitted, a plain rule assumes at most a crowd of clients.

**Cost.** None measured.

**Test.** `LimitDecisionTest.ClientsDoNotStandForFloodWithHiddenAnswers`.
