# A failed `roster install --trust` stops the manager from starting

**Found by:** an independent tester (a model).

**Symptom:** On a disk with room for the trust file but not for the roster, the command failed and left new signers
beside the old roster.

**Cause:** Each file was renamed into place before the next was written.

**Fix:** Every onboarding command writes and syncs all of its files under temporary names before it renames any. A
failed write also removes its temporary file.

**Cost:** A power loss between two renames can still leave a mixed pair, which repeating the command repairs.

**Test:** `test_failed_write_changes_no_file`.
