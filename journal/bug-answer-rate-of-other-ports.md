# An alert with a port counted other ports' handshakes

Found by an independent tester (a model). A rule for port 80 passed 900 pps instead of 350, because 4,000 clients a
second used port 443.

**Cause.** The probe reported the answer rate of the whole destination, and the manager spread it over the filter's
samples.

**Fix.** A rate and its samples describe the same packets. `answered_pps` is now that of the filter. The peak, which
estimates capacity, remains the destination's.

**Cost.** None.

**Test.** `HandshakeTest.AnswerRateIsThatOfTheFilter`.
