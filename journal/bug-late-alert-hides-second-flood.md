# A late alert hides a flood that copies the clients (open)

**Found by** an independent tester (a model), with default settings.

**Symptom:** With an alert after 15 s, queries at 13 times the victim's UDP peak were never named beside a SYN flood (L4 (c)). Nor was a
single flood of 450 pps beside 300 pps of clients on another link. Both were named with an alert after 2 s.

**Cause:** After 8 s, the flood has raised the victim's ceiling by up to 2.25 times. The bounds for a crowd and for rerouted traffic are
multiples of that ceiling.

**Failed attempt:** The victim's probes reported their bases without raises. That named the flood, but also a crowd of under 4 times a
peak from 15 s earlier, which breaks L2 (c). The victim's rates alone do not separate the two.

**Not tried:** Reporting both values, and applying the base only to a link that already exceeded its own ceiling at the time of the raise.

**Tests:** `RiseBeforeAlertTest.KnownIssueLateAlertHidesASecondFlood`, an expected failure, and `CrowdIsComparedWithTheRaisedPeak`,
which the attempt broke.
