# An alert after a restart opened a second incident

**How it showed.** Found by an independent tester (a model). A manager restarted while its standby was down, and listed
a covered alert as another incident.

**Cause.** Only a catch-up showed that a stored incident was still open.

**Fix.** So does a member's lease of that incident, or connected enforcers that have no close while no order is
rejected.

**Left.** An alert before the first round, or with neither a lease nor an enforcer, gets its own incident until then.

**Test.** `AlertAfterRestartWithStandbyDownJoinsIncident`.
