# A port's peak was the rate of its whole vector

Found by an independent tester (a model). A link with a constant 3,900 pps, of which 300 had a flood's source port, was
named and limited.

**Cause.** The rate table kept one packet's ports and length per destination, vector and time slice, and gave them the
whole count with no variance.

**Fix.** A peak is a lower bound for the same traffic. A slice keeps up to 32 packets' fields per destination and
vector, within its 1,024 entries, and the bound subtracts their sampling error.

**Cost.** A quiet link's rate table uses more of its unchanged maximum. The peak of a port from before its watch is
lower than the true one by that error.

**Test.** `RatesTest.PeakOfAPortExcludesTheVectorsOtherPorts`.
