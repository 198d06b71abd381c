# A restarted probe forgot how many streams it had

Found by an independent tester (a model). After a crash, one of two streams reconnected 14 s late, and its packets were
"not seen".

**Cause.** The number of streams was only in memory.

**Fix.** Each input stores it when it changes. Only a normal stop while some of the streams are missing lowers it, which
is how an operator confirms a removal.

**Cost.** One small file per input with several streams.

**Test.** `PcapStreamInputTest.RestartedInputExpectsItsEarlierStreams`.
