# In a full table, a later signature takes the rule of a running flood (open)

**How it showed.** An independent tester (a model) filled a table of two rules with a plain ACK rule for a /27 and a SYN
rule. A second ACK flood with TTL 200 started, which the plain rule already limited. After 4 s a rule for the TTL
replaced the plain one, and the first flood passed 100% instead of 2% until the run ended.

**Cause.** Not established. `blocks_signature` in `limit_planner.cc` is the likely one: it withdraws a plain rule when a
signature's order is refused for capacity, and does not check the plain rule's count outside the signature.

**Fix.** None was tried. A fix must still withdraw a plain rule whose other packets are those of clients
(`PlainRuleTest.IsWithdrawnForASignatureThatLacksCapacity`).

**Test.** `AggregatedHostsTest.KnownIssueLaterSignatureTakesRuleOfRunningFloodInFullTable` is an expected failure. The
first flood stays limited with 200 rules, or if the second flood has no distinct TTL.
