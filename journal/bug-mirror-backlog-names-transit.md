# A mirror's backlog got a transit link limited

Found by the simulator: `backlog` 200301718, 200302697, 200305803, 200306473, 200306977, 200307087, 200307373, `degraded` 172, 226.

**Cause.** A mirror of the victim stalls and then delivers its backlog, whose samples all get the time of the delivery. The older ones are
looked up in the wrong buckets. They match an outbound link but not its member's inbound link, and so seem to come from an unprobed edge.

**Fix.** Samples do not name an outbound link if most of them lie within 0.1 s, and others of that instant are in transit on it.

**Cost.** A single pulse of under 0.1 s on an unprobed link is not named if its outbound link has transit in that instant, although L4
covers it (`KnownIssueShortPulseOfUnprobedEntryBesideTransitIsMissed`).

**Not fixed.** A backlog that takes longer than 0.1 s to arrive is not recognized.

**Test.** `EntriesTest.BacklogOfAMirrorIsNoUnprobedEntry`.
