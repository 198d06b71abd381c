# A closed limit read `active` while another enforcer was down

**Found by:** a tester (a model), on the daemons.

**Symptom:** The limit read `active` for 54 s after its rule had ended, and had a fifth of its drops.

**Cause:** The member answered only `busy` unless every enforcer had confirmed the close.

**Fix:** It lists the leases that their enforcers have ended, and adds a refusal, which makes a requester of any release repeat
the close. The requester records the listed leases.

**Cost:** Only the first answer has them, so the limit still reads `active` if that answer is lost.

**Tests:** `MovedLinkTest.CloseListsTheEndedLeaseAndIsRepeatedWhileAnotherEnforcerIsDown`.
