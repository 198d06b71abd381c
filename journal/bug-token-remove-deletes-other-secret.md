# `token remove` deleted the webhook's secret

**Found by:** an independent tester (a model).

**Symptom:** `token remove chat` deleted `manager/chat.token`, which only `[webhook]` named, and the manager's next start failed.

**Cause:** The command derived the file from the name, and looked only for other API tokens that use it.

**Fix:** It deletes the file only if the removed entry names it, and neither another token nor the webhook does.

**Test:** `test_token_remove_keeps_a_secret_of_another_setting`.
