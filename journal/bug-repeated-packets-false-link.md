# A trace of repeated packets named an innocent entry

**How it showed.** Found by an independent tester (a model). A flood repeated 2,000 packets 20 times. In 9 of 60
traces, `bifrost trace` put a link with only clients on the path, with 20 matches.

**Cause.** The significance test took the copies of one falsely matching packet for independent trials.

**Fix.** The command counts the copies of each packet in the capture. If any is repeated, it uses the lower of the
Markov bound and a Chernoff bound that weights each distinct packet by its copies. Counting only distinct packets would
hide a flood of one packet among other traffic.

**Cost.** The command parses the capture and keeps it in memory.

**Test.** `TraceSignificanceTest.CopiesOfOnePacketAreOneTrial`.
