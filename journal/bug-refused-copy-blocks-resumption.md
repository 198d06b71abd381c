# A confirmed alert was not resumed because another copy got 503

**Found by:** a tester (a model), on the daemons.

**Symptom:** After both managers crashed, the one that returned left the incident without a driver, and its rule expired.

**Cause:** Both copies had one `If-Match` and so one identifier, which the isolated replica marked as refused for good.

**Fix:** A replica that accepts such an alert writes the same register with the next version, which outranks the refusal.

**Cost:** One more register for each incident that an alert with `If-Match` opens.

**Tests:** `RetriedChangeTest.AlertIsResumedAlthoughAnotherCopyWasRefused`.
