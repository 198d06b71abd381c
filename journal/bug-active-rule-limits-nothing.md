# A lease is active although its rule sees no packet

**Found by:** an independent tester (a model).

**Symptom:** The whole flood passed an `active` lease if the link was configured by an alternative interface name, after
the interface was renamed, and behind a tc filter of a lower priority.

**Cause:** The check resolved alternative names, but `iifname` compares the primary one. Listings checked the interface
only for outbound rules. The first matching tc filter ends classification, and earlier ones were not checked.

**Fix:** `active` means that the rule applies to the link's packets. Each nftables listing resolves every link's primary
name, drops the rules of a link whose interface is gone or renamed, and warns. The tc hooks refuse a rule, and stop
listing it, while chain 0 has an earlier filter.

**Cost:** An earlier tc filter that does pass packets on must now get a priority above 2847 too, because its verdicts
cannot be known. A tcx program is not detected.

**Test:** `NftablesKernelTest.LimitsInterfaceThatIsConfiguredByAlternativeName`, `RuleOnRenamedInterfaceIsNotListed` and
`XdpLimiterTest.RuleBehindEarlierTcFilterIsRefusedAndNotListed`.
