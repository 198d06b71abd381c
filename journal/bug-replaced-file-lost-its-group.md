# Onboarding commands reset the owner and group of the files that they replace

Found by an independent tester (a model). After `member add-link`, a `manager.toml` of mode 0640 belonged to root's group,
and the manager could not read it.

**Cause.** `write_changes` renamed a new file over the old one and set only its mode.

**Fix.** For every onboarding command, the new file gets the old one's group, and its owner if the caller is root. If the
group cannot be kept and its members would lose access, the command fails and changes nothing.

**Cost.** None.

**Test.** `test_replaced_files_keep_owner_and_group`.
