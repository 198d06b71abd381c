# A tc filter for ARP ends the limits on its interface

**Found by:** an independent tester (a model).

**Symptom:** After an ARP filter with priority 1 was added, the whole flood passed and the lease stayed `pending`.

**Cause:** The [check for earlier filters](bug-active-rule-limits-nothing.md) ignored their protocol.

**Fix:** Only a filter that can hide a limited packet counts: one for all protocols, IP, VLAN tags, MPLS or PPPoE
sessions.

**Cost:** Such a filter still needs a priority above 2847 even if it passes packets on, because its verdicts cannot be
known.

**Test:** `XdpLimiterTest.EarlierTcFilterEndsRuleOnlyIfItsProtocolCarriesIp`.
