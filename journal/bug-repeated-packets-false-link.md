# A trace of repeated packets named an innocent entry

**How it showed.** Found by an independent tester (a model). A flood repeated 2,000 packets 20 times. In 9 of 60
traces, `bifrost trace` put a link with only clients on the path, with 20 matches.

**Cause.** The significance test took the copies of one falsely matching packet for independent trials.

**Fix.** The command counts the copies of each packet in the capture. If any is repeated, it uses the lower of the
Markov bound and a Chernoff bound that weights each distinct packet by its copies. Counting only distinct packets would
hide a flood of one packet among other traffic.

**Regression.** Another tester (a model) showed that 20,000 copies of one packet then hid a second entry with 200 distinct
packets, because one false match could have explained that count. A link now also passes on the number of distinct packets
that it matched. The two tests share the bound of 1%.

**Cost.** The command parses the capture and keeps it in memory.

**Test.** `TraceSignificanceTest.CopiesOfOnePacketAreOneTrial`, `CopiesOfOnePacketDoNotExplainDistinctMatches`.
