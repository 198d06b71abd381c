# A removed person kept access with the provider's token

**Found by:** a reviewer of the manual (a model).

**Symptom:** After `sign-out`, a bearer token of the provider worked until it expired.

**Cause:** Only sessions had a start time to compare with the sign-out.

**Fix:** The token's `iat` is its start time. One without `iat` precedes every sign-out.

**Cost:** Like a session, such a token gets 503 at a manager that may have missed a sign-out. Alert sources should use static tokens.

**Tests:** `test_claimed_prefix_and_provider_token_give_no_access_outside_their_time`.
