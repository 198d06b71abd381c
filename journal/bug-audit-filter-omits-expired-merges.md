# An expired incident's audit records lacked its merged identifiers

**Found by:** a tester (a model), on the daemons.

**Symptom:** `audit --incident` omitted a merged host's opening and note once 10,000 later identifiers were closed.

**Cause:** For an expired incident, the search took merged identifiers only from lease records.

**Fix:** It reads the closes too.

**Tests:** `MergedIncidentSearchTest.FindsIdentifiersThatOnlyTheCloseLists`.
