# A crash-looping enforcer kept its routes at GoBGP

**Found by:** A tester, a model, who killed each enforcer process 0.3 s after its start.

**Symptom:** The route was still in place 141 s after its last renewal.

**Cause:** RFC 4724 deletes stale routes at a second restart, but GoBGP 3.10 restarts its timer. Only End-of-RIB deletes them
there, and it waited 0.5 s for the enforcer's rules.

**Fix:** End-of-RIB follows the step in which the enforcer sets its rules, about 1 ms after the session's start. Processes that all die
within that time still keep the routes at GoBGP. Only `restart_time_s = 0` excludes that.

**Cost:** None.

**Tests:** `FlowSpecTest.EndOfRibFollowsTheFirstListingAtOnce`.
