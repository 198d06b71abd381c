# A revocation without arguments had the wrong exit status

**How it showed.** Found by an independent tester (a model). `bifrost lease revoke` exited with 1 instead of 2.

**Cause.** The command checked its arguments after parsing.

**Fix.** The parser requires an identifier or `--all`.

**Cost.** None.

**Test.** `test_manager_is_selected_by_flags_or_environment`.
