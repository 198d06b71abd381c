# A fragmented reflection gets a rule on long UDP packets

**Found by** an independent tester (a model). Beside the fragment rule, a `udp` incident's rule dropped half of the clients' 1,200-byte packets.

**Cause:** Later fragments have no port, so a length that also matches some clients covers more of the flood than its source port.

**Fix:** "UDP fragments" replaces such a length if they are most of its packets and the normal traffic has none. The unfragmented packets get their own signature.

**Regression:** Another tester (a model) showed that a reflection under 4 ceilings then got only its port's rule, because its later fragments passed for
a crowd of long client packets. They now get the rule on fragments (`LaterFragmentsOfASmallReflectionAreNoCrowd`).

**Cost:** Beside a `fragment` incident, a link can have two rules on fragments. A victim with normal UDP fragments still gets the length.
A back end that cannot match a protocol gets the plain rule.

**Test:** `LabelsTest.FragmentedReflectionGetsNoLengthRuleThatMatchesClients`.
