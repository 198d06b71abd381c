# A UDP flood passed for the victim's own download

Found by an independent tester (a model), after the fix in [bug-download-limited.md](bug-download-limited.md). A flood
from port 5060 to a service on port 5060 that answered it was never limited. Nor was an unanswered flood in pulses of 0.1 s.

**Cause.** Every destination port from 1024 on that was not below the source port counted as a client's. The check for
replies began after the packets had been seen, so it fell between the pulses, and the presumption for the host stayed.

**Fix.** A client's port is above the source port, and the profile has no other host that sends to it. After a check
without packets the probes still sample the replies, so the next check covers the pulse that starts it. A timeout for
the presumption was rejected, because it would limit a download that comes in bursts.

That left floods from a lower port to a port that the profile lacks. A port is therefore also a service once two hosts
stream to it, or if it is below the ephemeral range and answers more packets than the receiver of a transfer does. It
stays one while it has samples, because a limit leaves too few for another check.

**Cost.** Transfers between equal ports, one socket's transfers from several peers, and calls on ports below 32768 are
judged by their rate again.

**Open.** One source whose packets an ephemeral port answers gives the same packets as a call or a client that the victim
started. Only the flow's first packet differs, and probes keep no content of packets toward foreign addresses.

**Test.** `ConnectedHostsTest.AnsweredUdpBetweenEqualPortsIsNoConnection`, `UdpPortThatOtherHostsNormallyUseIsAService`,
`UdpPortWithStreamsFromSeveralHostsIsAService`, `UdpPortBelowTheEphemeralOnesIsAServiceIfItAnswersEachPacket` and
`PulsesAreCheckedForReplies`. The open case is `KnownIssueAnsweredFloodFromOneHostToAnEphemeralPortIsConnected`.
