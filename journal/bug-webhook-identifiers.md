# Webhook identifiers were repeated, or differed between replicas

**How it showed.** Found by an independent tester (a model). A lease that was withdrawn unapproved and returned had its old
`approval_needed` id, so a receiver discarded it. 150 alerts that were sent to both replicas gave over 160 `incident_opened` ids.

**Cause.** The id of a lease does not change when it is granted again. An incident was reported before its duplicate arrived.

**Fix.** The enforcer identifies the first grant of a waiting lease, and the notification's id includes that. An incident is
reported once two consecutive polls have listed it.

**Cost.** One optional field, which an enforcer of release 0.4.0 omits. A waiting lease is reported again after its enforcer's
restart. `incident_opened` is sent 1 s later, and replicas that are apart for longer still report their own duplicates.

**Test.** `ApprovalTest.WaitingLeaseHasNewGrantIdOnlyAfterItHasEnded`. In `NotificationTrackerTest`:
`OmitsDuplicateThatIsMergedAtOnce`, `ReportsApprovalAndPlacementOncePerLiveLease`.
