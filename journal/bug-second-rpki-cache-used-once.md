# The second RPKI cache took over only once

**Found by:** two independent testers (models).

**Symptom:** After the preferred cache had restarted once, its next failure had no failover. A deleted ROA kept its authority.

**Cause:** librtr 0.8 stops the other group when the preferred one returns, and leaves its socket in a state that it never starts again.

**Fix:** [The manager follows every cache at all times](rtr-client.md), and uses the first that has data.

**Cost:** One connection and one table per configured cache.

**Test:** `RtrClientTest.UsesTheBackupInEveryOutageOfThePreferredCache`.
