# The audit log lacked an approved rule and its rate changes

**How it showed.** Found by an independent tester (a model). `lease_accepted` came 14 s after an approval, and never for
a rule that lived 3 s. A rule went from 6 to 1,716 pps without a record.

**Cause.** Only the answer to an order recorded a live lease, and only if its state had changed.

**Fix.** The auditing replica records the enforcer's report of the approved rule. A renewal is recorded if its rate
differs fourfold from the recorded one.

**Cost.** Up to 200 rate records per requester at once, then one in 10 s.

**Test.** `ApprovalTest.AuditLogHasTheApprovedRuleAndItsLargeRateChanges`.
