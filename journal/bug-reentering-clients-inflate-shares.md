# Shares added up to 1.7 if clients reentered between two flooded links

Found by the simulator: L1 in `early` 250603285.

**Cause.** Behind its limit, most samples of the second link were the reentering clients, so most of its count was taken for reentering packets and
left out of the total. The only bound was the first link's count, which included a flood that took another path.

**Fix.** The counts of the exits also bound what reenters. An exit without a probe, or at the victim's member, gives no bound, so the error remains there.

**Test.** `ShareTest.ClientsThatReenterFromAFloodedLinkDoNotInflateShares`.
