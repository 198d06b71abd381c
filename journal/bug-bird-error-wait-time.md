# With the manual's BIRD configuration, an enforcer's pause ended its limits for a minute

**Found by:** A tester, a model, who stopped the enforcer for 11 s.

**Symptom:** The route returned 49 to 55 s after the enforcer did.

**Cause:** BIRD refuses a session for 60 s after an error. The tests' routers had `error wait time 1, 1`, but the manual's did not.

**Fix:** Both of the manual's configurations have it. The enforcer cannot shorten a router's delay.

**Cost:** None.

**Tests:** `test_routers_hold_rules_only_while_the_enforcer_runs` pauses the enforcer with that setting.
