# The console misreported unconfirmed changes

**Found by:** a tester (a model), in the console.

**Symptom:** A revocation that had not reached the router was announced as "In force". A new incident with a rate, and a repeated alert, had
no warning although they were unconfirmed.

**Cause:** The dialog took every `unconfirmed` error for an applied change, and only one of the alert's three paths read `confirmed`.

**Fix:** The prefix is "Unconfirmed", and the manager's text says whether the change has taken effect. Every path reads `confirmed`.

**Tests:** `test_unanswered_change_has_unknown_outcome`, `test_peers_are_named_and_changes_without_a_quorum_are_unconfirmed`. The latter
expected the old prefix, and now expects "is applied, but not confirmed".
