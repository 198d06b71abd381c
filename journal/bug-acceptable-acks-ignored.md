# Fast Open clients and health checks counted as failed handshakes

Found by an independent tester (a model). Links with TCP Fast Open clients, or with checks that answer a SYN-ACK with
RST and ACK, were limited as floods.

**Cause.** The tracker accepted one acknowledgment number, and no segment with RST.

**Fix.** Any acceptable number proves the source (RFC 9293, 3.10.7.4), with RST too. The range is wider than one number
only if the server accepted Fast Open data, which needs its cookie. Then it is 256 KiB, a bound on an initial window.

**Rejected.** A range for every connection would let a forger guess one ACK in 16,384 and fill the verified sources.
Tracking SND.NXT would read every segment that the servers send. Neither was built.

**Cost.** The probe also buffers resets with ACK. The effect on its speed was not measured.

**Test.** `HandshakeTest.ResetWithTheRightNumberCompletes` and
`FastOpenAckMayCoverLaterSegmentsOnlyIfTheServerAcceptedTheData`.
