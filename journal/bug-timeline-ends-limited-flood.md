# The timeline ended a running flood again and again

**Found by:** a tester (a model), in the console.

**Symptom:** From about 70 s after the limits, a constant SYN flood alternated between `flood_ended` and `flood_detected`, as often as every
10 s, and `flooded` followed.

**Cause:** Every limited link also had clients, which its rule's classes pass. A count then is no sign of the flood for the lease, which is
renewed only by a failed handshake. A steady incident has a round every 30 s, and `flooded` needed a sign within 10 s.

**Fix:** For `flooded`, a flood also lasts while no count has shown a pause since its last sign, and the count exceeds the flood threshold
and half of its peak. Renewals are unchanged.

**Failed attempts:** Ten variants did not show it, among them one with clients on only one of the two links, and one with floods of 750 pps
a link. The tester's rates did: 2,000 and 1,000 pps, with 50 pps of clients on each link.

**Cost:** A crowd that replaces a flood without a pause, at over half of its rate, counts as that flood for up to 65 s.

**Test:** `SteadyStateTest.IncidentStaysFloodedWhileItsRulesPassOnlyClients`.
