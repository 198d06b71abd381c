# An override got 200 although the driver ignored it

**How it showed.** Found by an independent tester (a model). Between the upgrades of a member's two managers, `limit
lift` succeeded and the rule stayed.

**Cause.** The driver ran release 0.3.0, which has no overrides.

**Fix.** The request gets 503, with the advice to upgrade or stop that replica. Such a driver is recognized by entries
without a verdict. A takeover cannot replace the error: a healthy 0.3.0 driver steps down only for a replica that ranks
before it, and otherwise orders the rule again. For the same reason, an earlier override is ignored while a 0.3.0
replica that has taken over drives.

**Cost.** No override during that part of an upgrade from 0.3.0.

**Test.** `AcknowledgedChangeTest.OverrideFailsWhileDriverOfRelease030WouldIgnoreIt`.

**What remains, and why.** In that takeover the upgraded replica is down, so no new code runs. The only other fix is to
refuse overrides while any replica is 0.3.0, but a standby of 0.3.0 sends the same heartbeats as one of 0.4.0, with
which overrides must keep working (`MixedReleasesTest.KnownIssueTakeoverByRelease030IgnoresOverride`, which imitates
the old replica).
