# The first round of a young flood lacked its unprobed entry

Found by the simulator: L1 in `varied` 231111097, which listed half of a flood with a share of 0.96.

**Cause.** The inbound probes' rates showed the flood before the outbound probe's did. The victim's manager concluded that the
outbound probe missed traffic, and took inbound samples, which lack an unprobed link.

**Fix.** An outbound probe that has counted more packets in the sampled interval is preferred, whatever its rate. `varied` 251100439 and 251106423
have the same symptom and still fail.

**Test.** `ShareTest.FirstRoundOfAYoungFloodIncludesAnUnprobedEntry`.
