# A revoked rule stayed in force after a change of back end

**How it showed.** Found by an independent tester (a model). After a change from nftables to XDP, the old rule limited
for 53 s although the revocation was `applied`.

**Cause.** The enforcer knew only its configured back end.

**Fix.** It stores its table's name, and deletes that table when the configuration no longer names it.

It does the same with its `pin_directory`, whose programs it detaches over netlink, without `CAP_BPF`.

**What remains.** A previous socket router's rules are [now removed too](filter-language.md#a-changed-socket-address). XDP rules of 0.4.0, which stored no path, last if the
upgrade and the change are one restart.

The detachment precedes the new back end's rules, so a flood passes for 0.3 to 1.7 s. Returning to XDP within a lease's lifetime counts its drops twice.

**Test.** `test_changed_data_plane_deletes_the_previous_tables`, `test_changed_data_plane_removes_xdp_rules`.
