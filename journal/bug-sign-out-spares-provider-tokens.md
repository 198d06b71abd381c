# A removed person kept access with the provider's token

**Found by:** a reviewer of the manual (a model).

**Symptom:** After `sign-out`, a bearer token of the provider worked until it expired.

**Cause:** Only sessions had a start time to compare with the sign-out.

**Fix:** The token's `iat` is its start time. One without `iat` precedes every sign-out.

**Regression:** The first version answered such a token with 503 without a quorum, like a session. Another tester (a model) showed that a
detector then could not alert while one host was down. Only the local registers are checked now
(`test_sign_out_in_any_case_holds_at_a_replica_that_missed_it`).

**Cost:** A manager that has missed the sign-out accepts the token until it catches up, or the token expires.

**Tests:** `test_claimed_prefix_and_provider_token_give_no_access_outside_their_time`.
