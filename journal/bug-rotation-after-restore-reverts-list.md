# A rotation right after a restore reverted the prefix list

**Found by:** a tester (a model), on the daemons.

**Symptom:** After a restore and `rotate-node-keys --grace-s 2`, a neighbor protected a withdrawn prefix again.

**Cause:** The manager adopts a neighbor's copy of its list only under a valid key, and revoked that key first.

**Fix:** The signing key's revocation waits until the manager has read another member and has the published list's registers.

**Cost:** Up to 10 s. The bound keeps a thief from delaying the revocation, so the list still reverts if no neighbor is reachable
by then.

**Tests:** `test_rotation_at_a_restore_keeps_the_later_prefix_list`.
