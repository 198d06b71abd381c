# The documented pipeline hides tcpdump's exit

**Found by:** an independent tester (a model).

**Symptom:** After tcpdump exited, every packet was "not seen", and the probe counted as recording.

**Cause:** Without `-N`, netcat keeps the connection open after its input ends.

**Fix:** The manual's command has `-N`. The probe cannot tell an open, silent stream from an idle link.

**Cost:** Existing pipelines need the option.

**Test:** `PcapStreamInputTest.IsCoveredOnlyWhileAStreamHasSentItsHeader` covers the closed stream.
