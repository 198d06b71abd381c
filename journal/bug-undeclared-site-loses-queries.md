# A rule on forged requests dropped a second site's queries by default

Found by an independent tester (a model). With `multihomed` unset, a site behind the spoofer's link lost 150 of 150 NTP queries,
without an approval.

**Cause.** An unset `multihomed` counted as `false`. The victim's digests prove only that its own member has not sent the
requests. Queries of the same length from another site differ from them in nothing that a probe sees.

**Fix.** Unset means unknown. Without `multihomed = false`, the rule is proposed with the risk `multihomed`, and forgery is not
proven. Any observed risk is shown in its place, because it tells the operator more. An aggregate covers only hosts with the same
setting; before, one multihomed host ended its neighbors' rules.

Rejected without a trial: counting requests to other servers than the reflectors, and a rule on the source port. Both would spare
this site, but none that uses the same servers, or beside random ports.

**Cost.** By default, only the replies are limited automatically. The lab and the tests declare `multihomed = false` where it is
true, so their deadlines for automatic rules apply to that setting.

**Test.** `UndeclaredSiteBehindTheSpoofersLinkKeepsItsQueries`, `MultihomedHostDoesNotEndTheRulesOfItsNeighbors`, and the case
`undeclared` of `test_rule_that_could_drop_real_queries_needs_approval`.
