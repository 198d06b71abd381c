# Rules passed the wrong rate beside other floods and alerts

Found by independent testers (models) and the simulator. A second flood took most of `capacity_pps`, a wider alert
removed the classes of a port rule, and a late `udp` alert added a plain rule that dropped 92% of the clients.

**Cause.** The capacity was divided among floods that use none of it. Every leased filter counted as a signature. A
count included what another incident's rule drops. A backlog's peak raised the share.

**Fix.** A rule rests on the traffic that it matches. Floods with a signature rule take no capacity, a leased filter
that matches most clients is a plain one, other incidents' rules are groups, and the share follows at most four times
the current count.

**Cost.** None measured.

**Test.** `UnusualFloodTest.FloodWithSignatureTakesNoCapacity`, `WiderAlertKeepsTheClassesOfAPortRule`,
`InnocentTrafficTest.UdpBesideFloodsThatOtherIncidentsLimit` and the schedule file `backlog-peak`.
