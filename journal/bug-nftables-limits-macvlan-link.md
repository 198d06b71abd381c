# An nftables rule limits another link on a macvlan

**Found by:** an independent tester (a model).

**Symptom:** A link whose interface was a macvlan on a limited link's interface lost 45 of its 50 pps, without a lease.

**Cause:** A gate held [every macvlan](bug-nftables-macvlan.md) on its link's interface.

**Fix:** Only a link's own leases limit it. A gate omits the interfaces of the enforcer's other links.

**Cost:** An enforcer knows only the links in its own configuration.

**Test:** `NftablesKernelTest.GateOmitsMacvlanOfAnotherLink`.
