# A wider alert changed the traffic of a lift

**How it showed.** Found by an independent tester (a model). After an alert without a vector, a lifted `udp` flood was
limited as `dns_response`, and the lift of one port ended the rule of another.

**Cause.** An override's scope was compared by the vector's name alone.

**Fix.** A `udp` override also applies to the DNS and fragment rules of its widened incident. An override skips the
targets of other ports, and a lift the rules of other ports.

**Test.** `LiftOfUdpIncidentSparesItsDnsFloodAfterAlertWithoutVector`, `LiftOfOnePortSparesOnlyThatPortAfterWiderAlert`.
