# Other applications' nftables tables crash or stall the enforcer

**Found by:** an independent tester (a model).

**Symptom:** With three dormant tables, the enforcer aborted with heap corruption. Beside an interval set of 400,000
prefixes, new rules took up to 54 s and others expired during their floods.

**Cause:** Listings ran `list ruleset`, which formats every table as JSON, and libnftables 1.0.6 uses freed memory for a
table with one flag. Verified sources were loaded with `add element`, which first fetches the elements of every interval
set.

**Fix:** The enforcer never has libnftables format another table or fetch its elements. It lists its own chains, sets,
counters and rule comments over netlink with libnftnl, and loads verified sources with `add set`. Its own table counts
as an outage while it is dormant, and is activated again.

**Failed attempts:** `list table` avoids the other tables, but takes 3 s for a filled retransmission set (see
[nftables](nftables.md)), so it was not tried again.

**Cost:** Building needs libnftnl and libmnl, which libnftables loads already.

**Test:** `NftablesKernelTest.NeverListsOrFetchesOtherTables` and `DormantOwnTableIsAnOutageUntilItIsActivated`.
