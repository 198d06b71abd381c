# Alerts for other hosts ended a silence

**Found by:** a tester (a model), on the daemons.

**Symptom:** After alerts for 22,000 other hosts, the detector opened an incident for a host that was silenced for a day.

**Cause:** Beyond 20,000 registers of closed targets, the oldest were deleted, whether or not they were in effect.

**Fix:** A silence is deleted only after its end, and a prefix's registers only if no record inside it is open.

**Tests:** `RetentionTest.OtherTargetsEvictNoSilence`.
