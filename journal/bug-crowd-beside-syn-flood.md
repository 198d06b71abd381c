# A UDP crowd was limited beside a SYN flood

**Found by** an independent tester (a model), with default settings and kernel clients. The victim had no TCP clients, and its DNS clients tripled.

**Cause:** Without normal SYNs no signature is searched, so the flood seemed to lack a header value and the rate test stayed on.

**Fix:** SYNs without TCP options that fail their handshakes count as a flood with a header value.

**Failed attempt:** Counting every SYN flood at such a victim missed a second flood in nine listed schedules, such as `varied` 221108276.
Whether other header values are new depends on other hosts' clients, which the victim's profile lacks.

**Test:** `LabelsTest.SynFloodAtAVictimWithoutTcpClientsExplainsTheAlert`.

**Open:** If the SYNs have options, the crowd is still limited: `UdpCrowdTest.KnownIssueUdpCrowdBesideSynsWithOptionsIsLimited`.
