# The newest record named a rate that had lost

**Found by:** a tester (a model), in the console.

**Symptom:** Two replicas got the rates 103 and 703 at once. 703 was in force, and the newest row of the timeline and the audit log had 103.

**Cause:** Records are ordered by their append, and settings by their version. The loser's false success was [fixed
earlier](bug-lost-change-is-confirmed.md), but its record is written before the conflict is known.

**Fix:** Both lists sort the records of one register by version. The timeline, which is ordered by time, dates the loser no later than the
winner. The audit log keeps the recorded times.

**Cost:** The audit log compares only the records of one page.

**Tests:** `RecordOrderTest.NewestRecordOfASettingIsTheOneInForce`.
