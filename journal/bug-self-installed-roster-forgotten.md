# A roster that had installed itself was forgotten or overlooked

**Found by:** an independent tester (a model).

**Symptom:** After a full disk, a restart returned to the older `roster.toml`. A replica with an old or empty disk ended valid limits under that roster, just before a peer replaced it.
`roster show --installed` printed it for a user who could not read the data directory, or on a replica's own host.

**Cause:** The write of a received roster was not repeated. A starting manager allowed for missing publications, but took its roster for current. The command ignored read errors, and knew only the listed managers' file names.

**Fix:** The write is repeated every 2 s. With `auto_install`, a starting manager ends no limit for missing authority until it has another roster or has caught up. The command fails if it cannot read the received roster, and always reads `manager.toml`.

**Cost:** For 2 s after a start, or up to 120 s without a peer, a forbidden order is refused as unavailable. `roster diff` without an old roster needs access to the data directory too.

**Test:** `test_received_roster_is_stored_once_the_disk_allows_and_shown_as_installed` and `RosterCatchUpTest`.
