# A retried note was in the audit log twice

**Found by:** a tester (a model), on the daemons.

**Symptom:** A note that was sent to both replicas during a partition had one copy in the incident and two audit records.

**Cause:** Each replica logs what it accepts, and only the incident's list of notes merged repeats.

**Fix:** A page of the audit log applies the same rule, and keeps the earlier record.

**Rejected:** Hiding each record that differs from the catalog's copy of the note. If the other record is lost with its disk, none would
remain.

**Cost:** A page can be shorter than its limit. Two copies on different pages both remain.

**Tests:** `test_note_retried_across_a_partition_is_audited_once`, which was an expected failure.
