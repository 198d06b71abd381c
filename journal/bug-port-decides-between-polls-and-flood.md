# The source port decided between polls and a flood

**Found by** a developer and an independent tester (models), after [the fix for polls](bug-constant-polls-limited.md). Constant polls
from a port below 32768, which a NAT may choose, were limited. A flood of one UDP packet from a higher port was not named within the ceiling.

**Cause:** The port says nothing about whether equal packets are copies.

**Fix:** A stack gives each IPv4 packet another identification, or 0. Equal UDP packets from any port of 1024 or more are therefore
possible polls if they have no identification or 0, and otherwise copies.

**Cost:** A flood of such packets from under 8 sources has no signature within the ceiling, now also from ports 1024 to 32767. It gives
the same packets as the polls, and a service answers both.

**Test:** `LabelsTest.CopiesFromAClientPortArePollsUnlessTheyRepeatAnIdentification`.
