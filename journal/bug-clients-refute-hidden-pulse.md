# The limit on a pulsed SYN flood ended between its pulses

**Found by:** a tester (a model), on the daemons: 12 of 12 limits lapsed with pulses of 1 s and pauses of 43 s.

**Cause:** A count's peak renewed no lease if the latest samples showed only clients. Classes hide a pulse from the victim, and a steady incident
sends a round every 30 s, so those samples were from a pause. They refuted a peak of another time.

**Fix:** Samples explain only as much as their clients can have sent. A past peak of over four times the highest flood threshold of the last 65 s is a pulse.
That threshold follows the completed handshakes, so a crowd raises it and a pulse does not.

**Not chosen:** tracing the history of the peak. During a pause the rule passes about 1 pps of new SYNs, so the pulse would leave about one failed handshake.

**Cost:** A burst of over 12 times a link's clients that no round samples within 5 s renews an existing rule once.

**Tests:** `PulsesTest.ClientsBetweenShortPulsesDoNotEndTheLimit`, and `LimitLifeCycleTest.PastCrowdsBehindClassesDoNotProlongLimit` for the opposite error.
Two attempts to show the bug in the incident fixture passed without the fix.
