# After a key rotation, one lost disk undid confirmed changes

**Found by:** three independent testers (models).

**Symptom:** A member with one manager rotated its node keys or its CA, and later lost the manager's disk. Incidents, rates, notes and prefixes were gone,
closed incidents were open, and the status showed a quorum.

**Cause:** A register kept the signature of its write. The manager ignored an enforcer's copy without a valid key, but counted that enforcer as read.

**Fix:** Managers sign such registers again, and an enforcer takes the new signature, also after an outage. The first read of an enforcer accepts the member's earlier keys,
which `signing.key` now keeps. An enforcer with a register that the manager lacks and cannot verify counts toward no quorum. [key-changes](key-changes.md) has the options.

**Cost:** One signature check per register after each start, change of keys and write, in batches of 32. An enforcer's first message grows by 2 KiB. An earlier signing key together with
an enforcer's current key can forge a register at a manager's start. A member that has lost both its keys and its manager's disk has no quorum until it deletes the enforcer's registers.

**Test:** `test_enforcer_that_missed_a_rotation_restores_a_lost_disk`, `test_registers_are_signed_again_and_need_no_retired_key`, and three of `SingleManagerRegisterTest`.
