# The restart of a router that runs its enforcer erased the drop counts

**Found by:** an independent tester (a model).

**Symptom:** The counts of the lease, the abuse report and the victim's incident fell from 117,536 to 38,208.

**Cause:** A count was only in the kernel and in the daemons' memory until its lease ended.

**Fix:** The enforcer writes the counts to a file after each listing. A lease that returns within 10 minutes continues its
count, and the record of one that does not gets it as its final count. Periodic audit records were rejected, because the log is never pruned.

**Regression:** A later tester (a model) loaded a saved ruleset at the restart, and its drops counted twice. A restored rule's lower count now
adds nothing. A running enforcer tells such a load from a reset by the table's new handle.

**Cost:** One small file write every 5 s while a rule drops packets. The drops since the last listing are still lost.

**Test:** `RouterRebootTest`, `RevocationTest.RunningEnforcerDistinguishesASavedRulesetFromAReset`,
`NftablesKernelTest.CounterOfASavedRulesetIsMarkedOnce`.
