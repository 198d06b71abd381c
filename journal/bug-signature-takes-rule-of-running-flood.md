# In a full table, a later signature takes the rule of a running flood

**How it showed.** An independent tester (a model) filled a table of two rules with a plain ACK rule for a /27 and a SYN
rule. A second ACK flood with TTL 200 started, which the plain rule already limited. After 4 s a rule for the TTL
replaced the plain one, and the first flood passed 100% instead of 2% until the run ended.

**Cause.** `blocks_signature` in `limit_planner.cc` withdrew a plain rule whenever a signature's order was refused for
capacity, and did not check the plain rule's count outside the signature.

**Fix.** The plain rule stays until a count after the signature's order shows no other flood. It also stays through that
flood's pauses, while the difference of the two peaks shows it. A first version still withdrew the rule at a new driver,
which has no count yet.

**Cost.** In a full table, a signature replaces a plain rule one query later.

**Left.** A flood that is in a pause at that query looks like one that has changed to the signature, and loses its rule.

**Test.** `AggregatedHostsTest.LaterSignatureDoesNotTakeRuleOfRunningFloodInFullTable`. The opposite case is
`PlainRuleTest.IsWithdrawnForASignatureThatLacksCapacity`.
