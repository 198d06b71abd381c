# An XDP rule on a bond dropped nothing

**Found by:** A tester, a model, on Linux 6.1 in QEMU.

**Symptom:** The lease was `active` with 0 drops, and the whole flood passed.

**Cause:** A bond installs its XDP program on its ports, so `ingress_ifindex` is a port's, while the rule's key has the bond's.

**Fix:** The enforcer keeps a BPF map from each port of a link's interface to that interface, and refreshes it with each listing. It is
filled before a restart replaces the programs. Falling back to tc on a bond would have been shorter, but the manager then adds drops to
counts that already have them.

**Cost:** One hash lookup per packet on a router with a bond, and one load on others. One netlink dump of the interfaces per listing. A
new port is unlimited for up to 5 s.

**Tests:** `XdpProgramTest.PortGetsTheRulesOfItsMaster`, and
`XdpLimiterTest.RuleOnABondAppliesToItsCurrentPorts`, which is skipped on a kernel without bonding.
