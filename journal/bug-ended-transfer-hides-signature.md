# An ended transfer hid a flood's signature

**Found by** an independent tester (a model), with default settings and kernel clients. After a transfer of 10,000 pps, an NTP reflection of 400 pps was never named.

**Cause:** No signature was accepted while the vector had under a tenth of the profile's rate, because such a profile may lack the remaining clients.

**Fix:** That applies only to traffic that the profile could have missed: less than the rate of 48 of its samples.

**Test:** `LabelsTest.EndedTransferDoesNotHideASignature`.
