# The documented rotation of the node keys cut the member off

**Found by:** an independent tester (a model).

**Symptom:** 62 s after `rotate-node-keys`, and before any reload, the manager revoked all of the member's certificates. Running the command twice gave the signing key in use no grace period.
Any later roster change took the signing key from members of 3ceab89.

**Cause:** The poll of `signing.key` started the grace period, but certificates load only at a reload. The command took the file's last key for the one in use, and wrote only the new key to `member.toml`.

**Fix:** The grace period starts when the manager has a certificate that the rotation does not revoke. A rotation keeps the latest seven keys valid until its end; beyond that it drops first
one that is too young to be in use. `member.toml` keeps the roster's key until `retire-keys`. A roster version in an answer no longer counts as accepting the new key, because it is that of one replica.

**Cost:** After an exposure, the roster drops the key only after `member retire-keys`. `signing.key` holds up to seven earlier private keys, besides the roster's.

**Test:** `test_grace_period_starts_at_the_reload`, `test_repeated_command_keeps_the_signing_key_in_use_valid` and `test_member_file_keeps_the_rosters_key_until_it_is_retired`.
