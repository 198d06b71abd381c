# Rules stayed after a reload to dry run

**How it showed.** Found by an independent tester (a model). They stayed until their next renewal, and an approval
installed another.

**Cause.** The mode reached the enforcer only with a grant, and the approval checked the lease's old state.

**Fix.** A policy applies at once to existing leases. A reload sends a stricter mode to the enforcer, and an approval
checks the current policy.

**Cost.** One new command, which an enforcer of 0.4.0 refuses.

**Test.** `ReloadTest.DryRunRemovesRulesAndRefusesApprovals`, `ReloadTest.ManualModeKeepsOnlyApprovedRules`.
