# The manual's backup omitted the archive behind a symbolic link

**How it showed.** An independent tester (a model) found it by reading. If the manager's data directory was a symbolic link,
the backup commands succeeded, but copied neither `events.archive` nor the TOML files.

**Cause.** `find` does not follow a symbolic link that it gets as an argument.

**Fix.** The manual uses `find -H`. Earlier backups of such a directory are incomplete.

**Test.** `test_backup_of_a_symbolic_link_includes_the_archive` runs the manual's commands.
