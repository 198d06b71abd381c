# A FlowSpec byte rate passed many times the rule's packet rate

**Found by:** Two testers, models, with BIRD.

**Symptom:** An order of 20,000 pps on ACKs of 40 bytes passed 750,000 pps. An ordered signature of 2,500 pps passed 37,500.

**Cause:** Only an automatic signature had a `mean_length`. Every other rule assumed 1,500 bytes, so that its clients would keep the
rate after the flood.

**Fix:** `set_mean_lengths` takes the size from the link's count of the rule's own filter, whatever the verdict. It follows that count
in both directions, so the clients get their size back when the flood ends. A change of 20% causes an order, and a smaller one changes
no route.

**Cost:** When a pulse starts or ends, the route has the other size until the next count and order. A manager of an earlier release
still orders the default size.

**Tests:** `PlainRuleTest.HasTheMeanLengthOfItsTraffic`, which replaces a test that required the default, and
`MeanLengthReturnsToThatOfTheClientsAfterAnOrderedFlood`.
