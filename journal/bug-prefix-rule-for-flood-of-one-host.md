# A new flood of one aggregated host got a rule for the whole prefix

**How it showed.** Found by an independent tester (a model). One of 16 aggregated hosts got a flood of another vector, and
that vector was limited for all of them. The history checker reports this as `scope`.

**Cause.** The density of the flood was tested only when the aggregate was opened, and only by its alerts.

**Fix.** From 4 s after its opening, an aggregate tests each new rule's samples. If there would be no flood without at most
half of its hosts, and fewer than 16, these get their own drivers instead.

A second tester found that this left a flood unlimited that moved from host to host, or whose host rules did not fit the
member. The prefix rule is now placed once a flood has reached further hosts three times in 65 s, or if the host rules would
leave no rule free (`FloodThatMovesBetweenHostsGetsPrefixRule`, `SecondFloodGetsPrefixRuleIfHostRulesDoNotFit`).

**Cost.** Such an aggregate sends no order in its queries, so a later entry is limited one round trip later. A flood
still gets the prefix rule once 512 targets are open, or if an operator has set the aggregate's rate.

**Test.** In `AggregatedHostsTest`: `NewVectorAtOneHostGetsNoPrefixRule`, `NewVectorAtAllHostsGetsOnePrefixRule`,
`NewVectorAtAddressWithoutAlertGetsNoPrefixRule`.
