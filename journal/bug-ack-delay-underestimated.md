# Bursts of input shortened the measured ACK delay

Found by a developer (a model) in a unit test, which was then eased. With input every 250 ms, 183 of 3,653 handshakes
counted as incomplete.

**Cause.** An ACK's delay ended at the tracker's previous update.

**Fix.** For a client that has proved slow, it ends no earlier than the time at which the first ACK of its batch was read.
Doing so for every client delayed the detector by 70 ms, because a quiet input is read rarely.

**Cost.** None measured.

**Test.** `HandshakeTest.AckTimeoutCoversDelaysOfSeveralSeconds`, in its original form.
