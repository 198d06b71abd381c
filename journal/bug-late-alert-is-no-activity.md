# An alert that was replicated late was forgotten

**Found by:** a tester (a model), on the daemons.

**Symptom:** An incident closed itself 117 s after a confirmed alert. After another takeover, the ingress rejected a new
incident's orders as those of a closed duplicate.

**Cause:** A replica ignored another's alert that arrived over 5 s late, so it dated the incident's latest alert to an earlier
one.

**Fix:** It records every alert's register with its age.

**Tests:** `RetriedChangeTest.AlertThatIsReplicatedLatePostponesTheIdleClose`,
`RetriedChangeTest.AlertThatIsReplicatedLateFollowsTheCloseBeforeIt`.
