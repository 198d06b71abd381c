# Truncated user data in an nftables rule is read out of bounds

**Found by:** `nftables_tables_fuzz`, in its first seconds.

**Symptom:** The enforcer reads past a heap buffer if another privileged program adds a rule with malformed user data to one of its chains.

**Cause:** The kernel stores user data unchecked, and the comment was read with the length that its attribute states.

**Fix:** The attributes are parsed within the data's size.

**Cost:** None.

**Test:** `nftables_tables_corpus/truncated_comment`, under ASan.
