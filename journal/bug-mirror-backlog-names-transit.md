# A mirror's backlog got a transit link limited

Found by the simulator: `backlog` 200301718, 200302697, 200305803, 200306473, 200306977, 200307087, 200307373, `degraded` 172, 226.

**Cause.** A mirror of the victim stalls and then delivers its backlog, whose samples all get the time of the delivery. The older ones are
looked up in the wrong buckets. They match an outbound link but not its member's inbound link, and so seem to come from an unprobed edge.

**Fix.** If most samples of an outbound link lie within 0.1 s, and others of that instant are in transit on it, they are looked up
again over a further 2.5 s, or 60 s for a link of the victim's member (200306977).
Only those that lack an inbound match both times count.

**Failed attempt.** The first fix discarded these samples, and so missed a true pulse of under 0.1 s. Two tests had their samples spread
over time for it; they have their original times again, and answer the second lookup.

**Cost.** One more round for such a burst. A gap in that time still hides the pulse.

**Not fixed.** A backlog that takes longer than 0.1 s to arrive is not recognized.

**Test.** `EntriesTest.BacklogOfAMirrorIsNoUnprobedEntry` and `SampleStreamTest.ShortPulseOfUnprobedEntryBesideTransitIsNamed`.
