# A growing flood made its victim look saturated

Found by `test_clients.py`, which failed once under load. At a load average of 110, its cell
`socket-basic-ipv4-repeated-growing-cookies` missed its target in 3 of 9 runs: a plain rule passed as little as 1,802 of
5,000 SYNs a second to a victim that answers all of them, and a quarter of the clients failed.

**Cause.** The test for saturation assumed that samples and handshakes begin at the same time. The handshakes begin earlier,
so it compared SYNs from after the flood's growth with answers from before it. A driver never forgets saturation, and the
rule then kept the answer rate at its own rate.

**Fix.** SYNs and answers are counted over the time that both cover, and only if the handshakes have no gap.

**Cost.** Saturation is not detected in a measurement with a gap.

**Test.** `MeasurementTest.GrowingFloodDoesNotSaturateAVictimThatAnswersEverySyn`.
