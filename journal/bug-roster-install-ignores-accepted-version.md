# `roster install` installed a roster that the manager refuses

**How it showed.** An independent tester (a model) suspected it from the source.

**Cause.** The command compared the roster with the installed file, which may be missing or restored, but not with the
version that the manager had accepted. The manager would then not start.

**Fix.** It also checks `roster_version.toml` in each local manager's data directory.

**Test.** `test_install_refuses_roster_below_the_version_that_the_manager_accepted`.
