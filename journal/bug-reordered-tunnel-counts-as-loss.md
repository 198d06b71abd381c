# Two swapped tunnel packets counted as the loss of thousands

**Found by:** an independent tester (a model).

**Symptom:** An ERSPAN mirror that swapped 0.2% of its packets, and lost none, kept the probe from learning a ceiling or a profile.

**Cause:** An overtaken number started a second counter. The next overtaken number continued it, so all numbers between the two
were reported as lost.

**Fix:** A number that was skipped within the last 250 ms belongs to no counter. A second tester (a model) showed the same fault
with late duplicates. A number up to 1,024 behind an active counter now starts one only if the next number follows.

**Cost:** An overtaken packet still counts as one lost packet.

**Tests:** `SequenceTracker.SwappedPacketsCountAsOneLostPacket` and `LateDuplicatesAreNoLoss`.
