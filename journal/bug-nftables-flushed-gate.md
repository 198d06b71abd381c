# A rule whose gate was flushed stayed `active`

**How it showed.** Found by an independent tester (a model). After `nft flush set`, the rule matched nothing until its renewal.

**Cause.** A listing checked that the gate existed, but did not read its elements.

**Fix.** Each listing reads up to 1,024 gates per table over netlink. Beyond that, the renewal still repairs them.

**Test.** `NftablesKernelTest.RuleWithFlushedGateIsNotListed`.
