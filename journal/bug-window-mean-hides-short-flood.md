# A mean over the window hid a short flood

**Found by** the simulator: `varied` 201102362, 241104732.

**Symptom:** A flood of about 3 s without a header value was never named if a flood with a signature followed it.

**Cause:** Beside a signature, the rest of a vector gets the rate test above 4 ceilings. A ceiling describes one second, but was compared with
the mean of a window of 5 to 10 s.

**Fix:** The test also applies if the rest exceeds 4 ceilings in three consecutive half seconds. The burst of a stalled router fills at most two.
ACKs and resets are excepted while SYNs arrive.

**Cost:** A backlog that drains for over 1.5 s above 4 ceilings gets the rate test.

**Tests:** `IncidentTest.ShortFloodBeforeASignatureIsNamedFromTheHistory`, and `BurstBeforeASignatureIsNotNamedFromTheHistory` as its control.
