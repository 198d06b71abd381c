# An enforcer could not start after the removal of its last link

**Found by:** an independent tester (a model).

**Cause:** `member remove-link` left a file without `dataplane.links`, which was a required setting.

**Fix:** `remove-link` writes `links = []`, and `add-link` removes that line. An earlier fix made the list optional. It also let `config check` pass an enforcer
whose links were omitted by mistake, which `EnforcerConfigTest` forbids, and was undone.

**Test:** `test_enforcer_is_valid_after_the_removal_of_its_last_link`.
