# A revoked rule stayed in force after a change of back end

**How it showed.** Found by an independent tester (a model). After a change from nftables to XDP, the old rule limited
for 53 s although the revocation was `applied`.

**Cause.** The enforcer knew only its configured back end.

**Fix.** It stores its table's name, and deletes that table when the configuration no longer names it.

**What remains.** The rules of a previous XDP program or socket router last until they expire. The enforcer may lack the
privileges or the address to remove them.

**Test.** `test_changed_data_plane_deletes_the_previous_tables`.
