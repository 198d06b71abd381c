# A restarted enforcer adopted an egress chain without its interface

**How it showed.** A reviewer (a model) read that some kernels keep the chain of a deleted interface. If the interface was
recreated while the enforcer was down, its lease was `active` and limited nothing.

**Cause.** The enforcer compared only the interface indexes that it had seen itself.

**Fix.** Each listing reads the chain's device from the kernel. The test attaches the chain to another device, because
no such kernel was available.

**What remains.** Inbound rules miss bridged, label-switched and flowtable packets, which bypass the prerouting hook.
The XDP back end limits them. The enforcer now detects such an interface, and its leases are not `active` until they drop
packets (`LifetimeTest.RuleThatPacketsCanBypassIsActiveOnlyOnceItDrops`). Moving the rules to each port's ingress hook
was not tried, because that hook also sees the VLANs of other links.

**Test.** `NftablesKernelTest.RestartAdoptsNoRuleWhoseEgressChainLostItsInterface`, and the expected failure
`NftablesKernelTest.KnownIssueBridgedPacketsPassTheRule`.
