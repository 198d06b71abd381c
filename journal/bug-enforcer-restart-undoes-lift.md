# An enforcer's restart let a partitioned replica undo a lift

**Found by:** a tester (a model), on the daemons.

**Symptom:** The replica that had confirmed a lift failed, the ingress's enforcer restarted, and the partitioned replica placed
the rule again.

**Cause:** Only the enforcer's memory had the [settings' versions](settings-versions.md), and only the failed replica would have
repeated them.

**Fix:** The ingress's managers send the versions that they know to each enforcer that connects.

**Cost:** Up to 4,096 commands per connection. The versions are still lost if the managers that knew them restart too.

**Tests:** `DecisionsTest.RestartedEnforcerGetsTheSettingsVersionsFromAManager`.
