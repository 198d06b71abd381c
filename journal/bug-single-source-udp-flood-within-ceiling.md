# A UDP flood from one source is missed within the victim's ceiling

**Found by** an independent tester (a model), with default settings. **Open.**

**Symptom:** 400 pps from one forged source to a closed port were never named on a busy link, although L4 (b) covers them.

**Cause:** Traffic of under 8 sources within the victim's ceiling is taken for a transfer, and gets no signature.

**Attempt:** Accepting such a signature if the profile lacks its destination port names the flood. It was not kept: a new one-way stream, such as
video or logs, has the same packets and would be limited during any incident. Only the victim's "port unreachable" errors differ, and probes do not report them.

**Test:** `IncidentTest.KnownIssueUdpFloodFromOneSourceWithinTheCeilingIsMissed`.
