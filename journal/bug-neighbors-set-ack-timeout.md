# Other hosts' clients set the ACK timeout

**Found by** an independent tester (a model), beside 20,000 handshakes a second.

**Symptom:** A link whose clients all acknowledged after 2 s was named and limited as `handshakes_incomplete`.

**Cause:** The timeout was the 99th percentile of the whole link, in which those clients were 0.5%.

**Fix:** Each retained handshake keeps its ACK delay. A report, and the detector, wait for the 99th percentile of the destination's last 9 s if that is longer.
No table is involved, so no number of hosts exhausts it.

**Cost:** One more scan of the destination's handshakes per request. An entry with under 1% of its own destination's clients still does not
affect the timeout, and an ACK that takes over 4 s counts only if the link's timeout covers it.

**Test:** `BusyLinkTest.AckTimeoutCoversTheDestinationsOwnClients`.
