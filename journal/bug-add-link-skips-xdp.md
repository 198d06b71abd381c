# With XDP, `member add-link` creates a link that cannot be limited

**Found by:** an independent tester (a model).

**Symptom:** Its lease stayed `pending`, because the enforcer had no interface for it.

**Cause:** The command added the interface only for nftables.

**Fix:** It adds it for both back ends that have `[[dataplane.links]]`.

**Cost:** None.

**Test:** `test_link_is_added_to_xdp_enforcer`.
