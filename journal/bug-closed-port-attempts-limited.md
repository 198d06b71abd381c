# Constant attempts to reach a closed port became a signature

Found by an independent tester (a model). Ten hosts that had always tried a closed port got their link limited during
another link's flood.

**Cause.** For a host that answers SYNs, the profile learned only completed ones.

**Fix.** The profile holds all normal traffic that handshakes cannot judge. It learns the SYNs to a port that answered
none in that second, within the ceiling and only if answers would have been seen.

**Cost.** An unanswered flood on a closed port that predates the probe is learned, like any flood without handshakes.

**Test.** `ProfileTest.LearnsConstantAttemptsToReachAClosedPort`.
