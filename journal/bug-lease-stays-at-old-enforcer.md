# A lease stayed at the enforcer that its link had left

**How it showed.** Found by an independent tester (a model). 130 s after a link was reassigned, its lease was still
renewed at the other router.

**Cause.** Grants went to the lease's holder.

**Fix.** A lease is at its link's enforcer. Grants follow the configuration, and the manager ends the lease anywhere
else.

**Cost.** The limit is absent until the requester's next order.

**Test.** `ReloadTest.LeaseLeavesTheEnforcerThatItsLinkHasLeft`.
