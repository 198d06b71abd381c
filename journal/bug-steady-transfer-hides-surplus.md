# A steady transfer hid a flood from the rate test

**Found by** an independent tester (a model), with default settings and kernel clients. Beside an upload of 400 pps, an ACK flood of 500 pps was never named.

**Cause:** The victim's rate without its connected hosts was compared with an earlier level that included them.

**Fix:** The earlier level omits the solicited traffic that is in both the profile and the samples. The profile has only the sources'
networks, so a first attempt that matched the hosts' addresses had no effect on real daemons.

**Open:** The tester's script now named the flood in two of three runs, once with a signature that covered only half of it. Those causes were not traced.

**Test:** `LabelsTest.SteadyTransferDoesNotHideTheSurplus`.

**Expected failure:** `AckFloodTest.KnownIssueSteadyTransferHidesAnAckFlood`, in which the entry gets `negligible_share`. Its upload has 1,500 pps.
On simulated time the tester's 400 pps hide nothing, so that run's cause may differ.
