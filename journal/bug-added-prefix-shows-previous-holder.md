# A prefix that was added to a token showed its previous holder's incidents

**Found by:** an independent tester (a model).

**Symptom:** After the documented edit and reload, a customer read another one's closed incident and its note.

**Cause:** One `history_since` served all prefixes of a token, although each has its own time of acquisition.

**Fix:** A register per token or grant records since when it has had each prefix. A local file would be lost with a disk, and the next start would take every
prefix for an old one. Until a replica has caught up, a token without a record sees no closed incident.

A second tester broke the first version in three ways. A replica that started with an earlier file deleted a prefix's date, a grant's index was part of its key, and a
changed `history_since` discarded all dates. A manager now removes only what has left its own file, and the register ignores `history_since`.

**Not fixed:** A prefix from a `prefixes_claim` has no holder that the manager knows, only people. Dating it from each person's first request would hide a customer's own
incidents from whoever first signs in after an attack. Dating it from a change of the claim's set misses a new customer with the same single prefix. A further grant with that prefix and a `history_since` hides the past.

**Test:** `PrefixTenureTest` and `test_prefix_that_moves_to_a_token_hides_its_previous_holders_incidents`. `KnownIssuePrefixFromAClaimShowsItsPreviousHolder` has the rest.
