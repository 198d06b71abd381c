# A fragmented reflection gets a rule on long UDP packets

**Found by** an independent tester (a model). Beside the fragment rule, a `udp` incident's rule dropped half of the clients' 1,200-byte packets.

**Cause:** Later fragments have no port, so a length that also matches some clients covers more of the flood than its source port.

**Not fixed,** and no fix was tried. A `udp` incident would have to leave its fragments to a rule for that vector.

**Test:** `LabelsTest.KnownIssueFragmentedReflectionGetsALengthRuleThatMatchesClients`.
