# The ceilings of other traffic hid a flood

Found by independent testers (models) and the simulator. Floods of GRE, of many protocol numbers, of a new vector on a
busy link, or on an idle link beside busy ones were `legitimate`.

**Cause.** A protocol was compared with the ceiling of all traffic, and only four had a group. A ceiling's sampling
error counted as normal traffic. The growth of the clients multiplied the margin. The rate test was off until the
victim's total exceeded its peak by a fifth. Uploads waited for handshakes, which they never have.

**Fix.** Traffic is compared with earlier traffic of its own kind. The profile shows that a protocol is new, and rare
protocols share a group. The lowest ceiling of all vectors is that of silence. A link with 8 times its peak is tested if
the victim's total has risen by half as much; testing it always would limit rerouted traffic.

**Cost.** `RateReport` has a new field. With a probe of release 0.4.0, the sampling error still counts as traffic.

**Test.** `LabelsTest.NewProtocolIsSignatureBelowTheCeilingOfAllTraffic`, `LabelsTest.FloodOfManyProtocolsHasOneSignature`,
`SamplingErrorOfCeilingsHidesNoNewVector`, and the schedule files `scaled-ceiling-margin`, `rate-test-disabled` and
`samples-without-handshakes`.
