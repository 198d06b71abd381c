# A ping flood's limit broke path MTU discovery

Found by an independent tester (a model). Under an `icmp` rule, up to 50 of 50 downloads by clients behind a small MTU
received nothing.

**Cause.** The profile had no ICMP, so the rule matched all of it, and the flood took every token from "fragmentation
needed".

**Fix.** The errors that TCP needs pass unless they are the flood. Under every `icmp` rule they have a limit of their
own at the rule's rate: a statement in nftables, a token bucket in XDP, and a second route in FlowSpec. The socket
protocol asks the same of its peers.

**Rejected.** A length condition would not cover a flood of varying lengths. A filter field for the ICMP type would be
ignored by 0.4.0 members.

**Cost.** A flood that mixes such errors with other ICMP passes twice the rate. An `icmp` rule takes two FlowSpec
routes.

**Test.** `PathMtuErrorsHaveALimitOfTheirOwn` in `NftablesKernelTest` and `XdpProgramTest`, and
`FlowRoutesTest.PathMtuErrorsHaveARouteOfTheirOwn`.
