# The default lowest rate exceeds the promised margin

**Found by:** a reviewer of the documents (a model).

**Symptom:** A limit may pass 50 pps beyond its share and its clients' allowance, but `min_rate_pps` raised it to 100 by default.

**Cause:** The lab scales that default down, and the checker took its margin from the daemon's constant.

**Fix:** The default is 50, and the checker's margin is the documented figure.

**Cost:** A requester can lower a link to 50 pps instead of 100, unless the member sets `min_rate_pps`.

**Test:** `DefaultRateOfSmallFloodIsWithinThePromisedMargin`.

**Not fixed:** FlowSpec's verified routes together pass up to 7.6 times their class's rate
(`KnownIssueVerifiedRoutesExceedTheirClassRate`), because routes cannot share a limit.
