# A full flow table hid floods of ACKs and UDP

**Found by:** The model that wrote [an earlier fix](bug-full-flow-table-limits-downloads.md), as its cost.

**Symptom:** Far above `link_rate_pps`, every unproven sample was forgotten, so such a flood was neither named nor limited.

**Cause:** A victim's flows shared one table with those of all its neighbors.

**Fix:** Once that table forgets recent packets, the prefixes with an incident are also recorded in a second one, which answers for forgotten samples
from 2 s after a prefix's start.

**Left:** The hosts with incidents can fill the second table themselves, with over 200,000 new flows or 2.1 million packets a second.

**Cost:** On an overloaded link with an incident, one more pass over each batch's sources, and a table of the minimum size per capture thread. Not measured.

**Test:** `BusyLinkTest.HostWithAnIncidentKeepsItsFlowsBesideAFullTable`.
