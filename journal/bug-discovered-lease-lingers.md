# A lease that a driver discovered stayed for another 65 s

Found by the simulator: `release` in `default` 80305005, 220901824, `focused` 201004677, 990100046. Internal sources played no part.

**Cause.** After a restart or a partition, a driver has no recent report, and dates a lease's flood to its discovery.

**Fix.** That assumption ends once the probe has counted no match of the rule for its retention window, and the rule has dropped
nothing for 20 s.

For a rule that also matches legitimate packets, it ends once the counts have shown the flood's peak and that has left their window. A history
on real daemons found this case: a takeover's report preceded the lease, and the rule ended 85 s after its flood.

**Not fixed.** A rule stays for 65 s after its discovery if it drops clients, if its flood ended over 60 s earlier, or if its link is without
any traffic to the destination: its member omits that link, as it does after the probe's restart during a pause.

**Test.** `IncidentTest.DiscoveryOfALeaseDoesNotRestartItsHoldTime`, `DiscoveredLeaseThatMatchesClientsEndsWithItsFloodsHoldTime`.
