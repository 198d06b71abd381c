# ICMP errors of forged hosts got their link limited

Found by an independent tester (a model). Hosts whose addresses a UDP flood forged answered the victim's replies with
"port unreachable", which counted as a second flood.

**Cause.** Only the resets that forged SYNs cause were solicited traffic.

**Fix.** Such errors are solicited too, up to 1.5 times the UDP that reaches the victim. They fall with the UDP flood's
limit, whereas a flood of errors continues and then exceeds that bound.

**Cost.** A flood of these errors below the victim's UDP rate is limited only under an `icmp` alert.

**Test.** `LabelsTest.PortErrorsAreSolicitedUpToTheRateOfForgedRequests`.
