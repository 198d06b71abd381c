# A replaced sole manager ignored its removal

**Found by:** an independent tester (a model).

**Symptom:** It had fetched the new roster, but kept its probes and acknowledged an alert that its replacement never saw.

**Cause:** If two rosters had no manager in common, the old list stayed and only the CAs were cleared. A manager checks only its
own name.

**Fix:** For the local member, the newer list applies in that case.

**Cost:** None.

**Test:** `RosterExchangeTest.ManagerLearnsThatAllManagersOfItsMemberWereReplaced`.
