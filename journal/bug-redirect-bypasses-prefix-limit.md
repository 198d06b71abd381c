# A host's redirect bypassed its prefix's limit, and redirects exceeded `max_rules`

**Found by:** A tester, a model, with BIRD and a model of its forwarding.

**Symptom:** The limit of a /24 dropped 0 of 4,000 SYNs a second to a redirected host, and a scrubber for 2,000 pps got 4,375. With
ADD-PATH, 4 redirects were 12 routes.

**Cause:** A longer destination comes first and ends the search (RFC 8955, 5.1), and only limits inside a redirect were combined with
it. A redirect had one path per scope, but cost one route.

**Fix:** A limit gets a copy for each redirected destination within it, which carries both actions. The terminal bit of
`traffic-action` would need no copy, but a router that ignores it would pass the flood. All scopes share one path for a redirect.

**Cost:** A copy has the whole rate, because a share would drop the clients of the hosts without a flood. Copies use only the routes
that remain of `max_rules`. The lease's `detail` says both.

**Tests:** `FlowScopesTest.RedirectWithinALimitKeepsThatLimit`, `RedirectsOfAllScopesFitMaxRules`.
