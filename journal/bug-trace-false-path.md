# An expired capture is "not seen" and gets a false path

**Found by:** an independent tester (a model).

**Symptom:** `bifrost trace` on 5,000 packets of age 85 s printed Found 9, Not seen 4,991, Complete yes, and an entry
that none had crossed.

**Cause:** The command took the result of `time=any` if it had even one more match, and 5,000 packets in 65 buckets give
five false matches per link.

**Fix:** A number of matches that chance explains is no path. The API gives each link's `expected_false_matches`. The
command takes the wider result only if a link's gain is improbable by the evidence test's bound, and lists links that
chance explains apart from the path.

**Cost:** A link that carried only a few packets of a large capture is listed apart, and its packets are "Inconclusive".
An expired capture of one packet still gets a false match once in 1,000 per link with traffic to its destination.

**Test:** `TraceSignificanceTest`.

**Many links.** A later tester (a model) got a path in 26 of 100 traces of 50 unsent packets, with 60 links: the 1% was
per link. Answers now count the links that they omit, and the bound covers all searched links. The links that match every
packet are tested together, or else a single packet would never be found. One false link beside its true path remains
as likely as before, and members of 0.4.0 count only the links that they report
(`TraceSignificanceTest.BoundCoversAllSearchedLinks`).
