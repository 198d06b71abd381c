# One rule with port ranges reset FRR's session and ended all others

**Found by:** A tester, a model, with FRR 8.4 as a reflector.

**Symptom:** A host with four UDP services got a flood to random ports. FRR answered its route with NOTIFICATION 3/9, 47 times in 45 s,
and another victim lost its working limit.

**Cause:** Each range is two terms, and FRR's `bgp_flowspec_op_decode` fails from the seventh. Excluded protocols have the same
encoding. After each reset the enforcer sent the same route again.

**Fix:** A filter is partitioned into routes of at most 5 terms per component, which is the size of FRR's arrays. `!=` would need one
term per port, but FRR rejects that operator. Exemptions would need one route per port, and would also exempt the port from other
rules. FRR may be behind a reflector, so every router gets the short routes. Other routers have other limits, so `RouteQuarantine` also
bisects the new routes after any UPDATE error and withholds the one that causes it.

**Cost:** Sparing 4 ports takes 2 routes of `max_rules`, and 12 ports take 6. They share the rate equally, so a flood on one range
passes less than the rate. A route that a router rejects costs one reset, or about log2(n) if n routes were new together.

**Tests:** `FlowRoutesTest.LongValueListsArePartitionedIntoShortRoutes`, `RejectingRouterTest`,
`test_rule_that_spares_four_services_reaches_frr_and_bird`.
