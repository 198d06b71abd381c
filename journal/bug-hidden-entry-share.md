# An entry that was limited before it was named had too high a share

**Found by:** The listed schedule `queues` 42, once the victim's member [placed its own customers' limits](critical-path.md) from the query.

**Symptom:** In a flood's first 5 s, an entry with 4% of the flood was listed with 0.054 of the traffic, where at most 0.034 was possible for a later alert.

**Cause:** An entry that only its limit has shown got its current count as its mean rate over the whole incident. The other entries' means included the time before the flood.

**Fix:** That rate is scaled by the ratio of the other entries' means to their counts, as it already was for an entry that a later round finds. Entries that also have only a limit do not enter the ratio.

My first guess was the draining queue of that schedule, which fills the last second of samples. Ignoring those samples changed nothing. The strict policy's listed failure of the same seed remains.

**Cost:** None measured.

**Test:** That schedule under the gate, which fails without the fix.
