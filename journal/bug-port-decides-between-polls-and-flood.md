# The source port decided between polls and a flood

**Found by** a developer and an independent tester (models), after [the fix for polls](bug-constant-polls-limited.md). Constant polls
from a port below 32768, which a NAT may choose, were limited. A flood of one UDP packet from a higher port was not named within the ceiling.

**Cause:** The port says nothing about whether equal packets are copies.

**Fix:** A stack gives each IPv4 packet another identification, or 0. Equal UDP packets with any other value are therefore copies,
whatever their port.

**Failed attempt:** Taking equal packets without an identification for polls from port 1024 on. An independent tester (a model) showed
that floods of 100 to 600 pps from such ports were then missed, late or limited with their link's clients in 12 of 12 runs. It was undone.

**Open:** In IPv6, or with the identification 0, the port still decides within the victim's ceiling. A flood from one source gives the
same packets as the polls, and a service answers both.

**Test:** `LabelsTest.CopiesThatRepeatAnIdentificationAreNoPolls`. The open cases are `KnownIssueConstantPollsFromALowPortAreASignature`
and `KnownIssueCopiesWithoutAnIdentificationPassForPolls`.
