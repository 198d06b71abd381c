# `config check` passed secrets that a daemon cannot read

**Found by:** a tester (a model), on the daemons.

**Symptom:** It passed a secret outside the role's directory, one that an administrator owned, and a BGP password.

**Cause:** It inferred the daemon's user only for root's files in a role's directory.

**Fix:** The directory of the node's TLS key gives the daemon's group for all of its secrets. A file must belong to a user of that
group, or be readable by one of that user's groups.

**Cost:** A file with an access control list and the permissions of directories are not checked.

**Tests:** `test_config_check_refuses_a_secret_that_only_an_administrator_can_read`,
`test_config_check_refuses_a_bgp_password_that_the_enforcer_cannot_read`.
