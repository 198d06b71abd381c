# `doctor` passed although an enforcer lacked a link

**Found by:** an independent tester (a model), who restarted only the manager after `member add-link`.

**Symptom:** Nothing showed the fault until a flood's lease stayed `pending`.

**Cause:** The manager and the enforcer each have a list of links, and nothing compared them.

**Fix:** An nftables or XDP enforcer sends its list on each connection. A probed link that the manager assigns to it and that the
list lacks is a warning of that enforcer. A FlowSpec rule needs no link, and the socket protocol cannot list a router's links.

**Cost:** Both daemons must be upgraded.

**Test:** `LifetimeTest.LinkThatTheEnforcerLacksIsAWarningWithoutALease`.
