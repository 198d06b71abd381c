# A later `udp` order throttled pinned DNS responses

**Found by:** reading, by a model. With `dns_response` pinned at 500 pps, an order in the `udp` incident gave a rule of 11 pps for the same packets.

**Cause:** The pin reaches the `udp` driver as a lower bound, but `apply_operator_rate` applied only one choice per rule, and that was the order.

**Fix:** It applies the rule's own choice, and then every lower bound.

**Cost:** A `udp` rule passes more than its ordered rate while a part of it has a higher one.

**Test:** `NestedVectorsTest.LaterUdpOrderPassesPinnedRateOfDnsResponses`.
