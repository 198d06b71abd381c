# A `udp` rule limited a link that was lifted for `dns_response`

**Found by:** a tester (a model), on the daemons.

**Symptom:** An alert for `udp` to the /24 placed a rule of 6 pps on the lifted link.

**Cause:** A target's settings were selected by the vector's name, although they apply to packets.

**Fix:** They are selected with `intersects_by_vector()`. A lift spares the link in both directions of the containment, and a
wider rule passes at least the narrower vector's rate. A pin orders nothing for another incident's vector.

**Cost:** A lift for `dns_response` or `fragment` also lifts the link's `udp` rules that match those packets.

**Tests:** `NestedVectorsTest`.
