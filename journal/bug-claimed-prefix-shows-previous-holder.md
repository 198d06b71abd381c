# A customer could read the incidents of a prefix's previous holder

**Found by:** a developer (a model), as a remaining case of [scoped tokens](scoped-tokens.md).

**Symptom:** A prefix from a `prefixes_claim` showed all incidents and public notes since the grant's `history_since`. So did the first
prefixes of a hand-written token or grant without that setting.

**Cause:** Only prefixes that were added to a configured entry had a date.

**Fix:** A register per person records their first request with each claimed prefix. An entry without `history_since` starts with its first
reload.

**Rejected:** Starting the history with each session. A customer could then never read yesterday's post-mortem.

**Cost:** A person does not see the incidents that were closed before their first request. A prefix that leaves and returns between two of
their requests keeps its date, because a later holder cannot be told from a colleague. An entry without `prefixes` still covers the member:
every operator's token is such an entry.

**Tests:** `PrefixTenureTest.*`, `test_claimed_prefix_and_provider_token_give_no_access_outside_their_time`,
`test_prefix_that_moves_to_a_token_hides_its_previous_holders_incidents`.
