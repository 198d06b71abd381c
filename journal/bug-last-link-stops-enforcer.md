# An enforcer could not start after the removal of its last link

**Found by:** an independent tester (a model).

**Cause:** `member remove-link` left a file without `dataplane.links`, which was a required setting.

**Fix:** The list may be empty. The leases of a link that it lacks were already `pending`, with a warning from `doctor`.

**Test:** `test_enforcer_is_valid_after_the_removal_of_its_last_link`.
