# An upgrade from 0.3.0 ended outbound nftables limits for about a second

**How it showed.** Reviewers (models) listed it.

**Cause.** Outbound rules had moved to the netdev table, and the listing took those in the inet table for incomplete.

**Fix.** Such a rule is adopted where it is, and its renewal moves it in one transaction. Its drop counter restarts then.

**Test.** `NftablesKernelTest.AdoptsRuleOfRelease030`.
