# A close blocked the limits of another incident

**How it showed.** Found by an independent tester (a model). The operator closed a host's incident without a vector, and
left its prefix's incident open. With the standby stopped, that incident got no new rule for the host.

**Cause.** The members take every incident that a closed filter covers for a duplicate.

**Fix.** A close that leaves a covered record open sends no filter.

**Left.** Such a close does not stop a real duplicate beyond a partition until the replicas meet.

**Test.** `CloseOfOverlappingIncidentBlocksNoLimitWhileStandbyIsDown`.
