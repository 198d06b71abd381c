# Clients whose ACKs took 5 s failed their handshakes

Found by an independent tester (a model). A clean link with such clients was limited as `handshakes_incomplete`.

**Cause.** The tracker forgot an answer after 4 s, so it never learned that delay. The manager also requested only the
last 4 s of handshakes.

**Fix.** An ACK that may still arrive is no evidence. Answers are kept for 9 s, the most that fits the evidence window.
The probe reports its ACK timeout, and the manager requests handshakes that old. A slower ACK still counts as missing.

**Cost.** Answers stay in memory for 9 s instead of 4. One optional protocol field.

**Test.** `HandshakeTest.AckTimeoutCoversDelaysBeyondTwoRetransmissions` and
`VictimSamplingTest.RequestsOlderHandshakesWhileClientsAreSlow`.
