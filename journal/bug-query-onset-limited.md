# The first replies to a rise of queries were limited

Found while rerunning an independent tester's script for [bug-sampled-queries-count-as-unanswered.md](bug-sampled-queries-count-as-unanswered.md).
A clean link was limited within a second of the queries' start, in 2 of 9 runs and in 16 of 80 simulated cases.

**Cause.** The probes' time slices differ, so a rise can look like a surplus at the inbound probes, whose samples are then used.
Requests that enter the member count as forged there. That included those on the victim's own link, which cancelled all of them.

**Fix.** Requests are not subtracted on a link on which the outbound probes saw the victim's traffic leave.

**Failed attempt.** A slice's requests were spread over all of it. They now have times, which alone changed no result. The times
stay, because a rise within a slice was undercounted.

**Cost.** A probe reads the clock for each batch of packets, even if it samples no prefix.

**Test.** `QueryOnsetTest`.
