# A SYN flood on one host alerted its busy /16

**Found by** an independent tester (a model), with the default detector and 35,000 ordinary SYNs a second.

**Symptom:** The /16 got an incident and SYN rules, and another host lost each first SYN on that link.

**Cause:** The prefix passed the threshold while the host had under 80% of its SYNs, and the host's failed handshakes then condemned the prefix. If the ordinary
rate alone was above the threshold, the rest of the prefix was judged by handshakes that included the host's.

**Fix:** A prefix is judged without its parts that are candidates themselves. If a few hosts or subnets have 80% of its failed handshakes, and
the rest of its rate is within its ceiling, those are reported in its place.

**Cost:** One more scan of 2 s of handshakes per alert.

**Tests:** `BusyPrefixTest`.
