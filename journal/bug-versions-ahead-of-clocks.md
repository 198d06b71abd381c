# Versions that were ahead of all clocks misordered and refused changes

**Found by:** a tester (a model), on the daemons.

**Symptom:** After a manager's clock was stepped back, a pin with an older `ETag` replaced a confirmed lift, and the CLI of a
scoped token got 400 for every alert.

**Cause:** Until the clocks catch up, versions advance by 1 us per read at each replica. Two checks compared them with the wall
clock: that of a peer's next version, and that of a scoped token's `If-Match`.

**Fix:** Both now allow for the replica's own next version.

**Cost:** Once a fast clock has written a register, the other replicas also follow its reads. A scoped token can advance the
versions by 1 ms per change.

**Tests:** `RegisterTest.VersionsThatAreAheadOfAllClocksFollowTheReads`,
`test_entity_tag_is_accepted_while_the_versions_are_ahead_of_the_clock`.
