# An enforcer could not start after the removal of its last link

**Found by:** an independent tester (a model).

**Cause:** `member remove-link` left a file without `dataplane.links`, which was a required setting.

**Not fixed:** Making the list optional also let `config check` pass an enforcer that can limit nothing, which `EnforcerConfigTest` forbids, so that was undone.
`remove-link` should refuse, or write an explicit empty list.

**Test:** The expected failure `test_enforcer_is_valid_after_the_removal_of_its_last_link`.
