# A takeover loses the profile of a wiped probe

**Found by:** a developer (a model), while checking that a test fails without its fix.

**Symptom:** The victim's only probe loses its disk during an incident. An entry that becomes reachable afterwards, and whose
flood only a signature shows, is never limited.

**Cause:** The driver is impaired while the probe is down, so the standby takes over. Only the old driver held the profile.

**Failed attempt:** Ranking a profile that is younger than the incident below the held one. The new driver holds none.

**Fix:** The driver's report carries the profile after the first round, every 10 s, and when the driver becomes impaired. The next driver starts with it.

**Cost:** An optional field of up to 2,048 packets per probe, which each standby holds in memory. Release 0.4.0 ignores it.

**Test:** `SampleStreamTest.TakeoverKeepsProfileOfWipedProbe`.
