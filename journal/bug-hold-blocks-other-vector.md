# The close of one flood hid another from the detector

**How it showed.** Found by an independent tester (a model). A `dns_response` incident was closed, and its flood ended.
An NTP flood started 23 s later and got no incident. The bug came with the hold against the detector.

**Cause.** A report matched a hold if the two vectors could share any packet, and each report extended the hold. So did
a DNS flood after an NTP flood, and any flood after one of a protocol without a vector.

**Fix.** A report matches only the vectors that the closed flood's packets had. The close of a `udp` flood holds
`dns_response` or `fragment` only if its samples or rules show them. A probe adds the narrower vectors that have 80% of the
rate to a report of `udp` or `any`, which is held if all of them are. A first version named one vector, and a second tester
reopened a flood of DNS responses and fragments.

**Cost.** A probe of release 0.4.0 adds none. If its `vectors` include `udp`, it reopens a closed DNS flood.

**Test.** `AcknowledgedChangeTest.CloseOfDnsFloodDoesNotHoldAgainstOtherUdpFlood`,
`AcknowledgedChangeTest.CloseOfNtpFloodDoesNotHoldAgainstDnsFlood`,
`AcknowledgedChangeTest.CloseOfDnsAndFragmentFloodHoldsAgainstUdpReport`, `FloodDetectorTest.UdpAlertNamesItsDominantVectors`.
