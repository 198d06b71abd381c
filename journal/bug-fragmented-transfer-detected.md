# The detector took a fragmented transfer for a flood

Found by an independent tester (a model). One host's 8 KiB datagrams opened an incident and lost 99%.

**Cause.** `fragment` is a default vector, and the reason `rate` needs no number of sources.

**Fix.** The defaults check no bulk transfer. Fragments need 16 sources, as reflection does, unless a threshold names
the vector.

**Cost.** By default, a fragment flood with one forged source needs an alert, as a UDP flood of that kind does.

**Test.** `FloodDetectorTest.IgnoresFragmentsFromFewSourcesUnlessAThresholdNamesThem`.
