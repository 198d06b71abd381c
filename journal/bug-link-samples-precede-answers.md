# Link samples judged rerouted clients by their rate

**Found by** the simulator: `visibility` 250209268.

**Symptom:** No answer of the victim was visible. Its clients then moved to a link on which their handshakes were seen to complete, and that link was limited.

**Cause:** Link samples have no handshakes, and use the rate test unless the victim's latest round has seen answers. That round was 5 s old.

**Fix:** While no answer is visible, a round of the victim's samples precedes each request for link samples, unless the latest is under 1 s old.

**Cost:** Such link samples wait for one round trip.

**Test:** The seed, which failed in 4 of 6 timings and now in none. Attempts at a unit test did not reproduce the order of the rounds.
