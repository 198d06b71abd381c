# After a token's replacement, local commands were audited under a program's name

**Found by:** an independent tester (a model).

**Symptom:** After `token remove operator` and `token add operator`, an operator's commands had the actor `alertmanager`.

**Cause:** Of equally privileged tokens, the command took the file's first, and `token add` appends.

**Fix:** It prefers the two tokens that `member init` creates, wherever they stand.

**Test:** `test_local_command_prefers_the_operators_token_to_a_programs`.
