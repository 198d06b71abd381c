# A held mirror made a plain rule pass the whole flood

Found by the simulator (`backlog` 250316648).

**Cause.** The victim's capacity is its peak of answers. The backlog of a held mirror was discounted at the peak from before
the silence, which is far too low if the flood began during it.

**Fix.** The discount uses the peak of all seconds that follow no silence.

**Cost.** None measured. `backlog` 230302537 still fails.

**Test.** `HandshakeTest.BacklogThatHoldsAFloodsStartDoesNotInflateThePeak`.
