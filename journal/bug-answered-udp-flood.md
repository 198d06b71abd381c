# A UDP flood passed for the victim's own download

Found by an independent tester (a model), after the fix in [bug-download-limited.md](bug-download-limited.md). A flood
from port 5060 to a service on port 5060 that answered it was never limited. Nor was an unanswered flood in pulses of 0.1 s.

**Cause.** Every destination port from 1024 on that was not below the source port counted as a client's. The check for
replies began after the packets had been seen, so it fell between the pulses, and the presumption for the host stayed.

**Fix.** A client's port is above the source port, and the profile has no other host that sends to it. After a check
without packets the probes still sample the replies, so the next check covers the pulse that starts it. A timeout for
the presumption was rejected, because it would limit a download that comes in bursts.

**Cost.** A transfer between equal ports is judged by its rate again. A flood from a lower port to an answering service
on a high one still passes if the profile has no other host for that port.

**Test.** `ConnectedHostsTest.AnsweredUdpBetweenEqualPortsIsNoConnection`, `UdpPortThatOtherHostsNormallyUseIsAService`
and `PulsesAreCheckedForReplies`.
