# A flood to a VRRP address passes an active nftables rule

**Found by:** an independent tester (a model).

**Symptom:** With a macvlan for a virtual address on the link's interface, the lease was `active` and dropped nothing.

**Cause:** The probe records on the parent, but `iifname` is the macvlan's name.

**Fix:** A rule applies to the packets that the link's probe sees. A gate also holds the macvlan and ipvlan interfaces
on the link's, and a new one makes the next listing install the rule again.

**Cost:** One more netlink dump for each listing.

**Test:** `NftablesKernelTest.GateHoldsMacvlanOfItsInterface`.
