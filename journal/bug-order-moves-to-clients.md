# An order moved to the link's clients after its flood

**Found by:** a tester (a model), on the daemons. 62 s after a UDP flood, its order of 100 pps became an ACK rule that dropped 90% of the clients' packets.

**Cause:** Each plan applied an order to the link's largest group if the link had neither a proposal nor a limit.

**Fix:** The driver keeps the rules and proposals that an order has covered, and then applies it to no other group without a proposal. A new driver takes them from the limit history.

**Cost:** To order the largest remaining group after a flood, the operator first resets the link. The history has no proposals, so a takeover forgets one whose
traffic never exceeded the ordered rate.

**Test:** `PrefixPolicyTest.OrderOfAProposalDoesNotMoveToTheClientsAfterItsFlood`.
