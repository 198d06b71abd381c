# Closes and aggregates ignored the leases on a reflection's requests

Found by an independent tester (a model). An incident closed itself despite a pinned rule. A closed one showed a rule as
`withdrawn` while the router had it. After a member had refused an aggregate's prefix, 10 to 20 of 20 hosts stayed without a rule.

**Cause.** Findings list those leases in `request_limits`, and the code for idleness, closes and retirements read only `limits`.

**Fix.** That code reads both through `list_all_leases()`, as do the check of an identifier, the withdrawal of adopted leases and
the summary cache. Both legs also share the handling of refused and overloaded queries, and pass their nonces to the next driver.
A pinned entry keeps its checks, whose answers renew it. Planning stays separate, because the evidence differs.

**Cost.** A pinned rule without requests costs one round in 5 s.

**Test.** `PinnedRuleKeepsItsIncidentOpen`, `ClosedIncidentShowsTheRuleUntilItsMemberConfirmsOrItExpires`,
`HostsAreTargetsAgainIfTheSpoofersMemberRefusesTheirPrefix`.
