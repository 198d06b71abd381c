# A prefix that moved from the roster to a publication lost its limits

**Found by:** an independent tester (a model).

**Symptom:** A roster that dropped a published prefix from `prefixes` ended its leases. An automatic rule returned after 0.1 s, and a pinned one whose flood had stopped did not.

**Cause:** The validated lists omit what the roster lists, and the validation for a new roster ran in the background, after its subscribers had seen the prefix as unprotected.

**Fix:** The publications of a member that loses a roster prefix are validated before the manager sees the new roster, and a job that began earlier is discarded.
Keeping the covered prefixes in the lists was rejected: it changes longest matches, and misses a roster that adds the grant in the same version.

**Cost:** Such a roster validates that member's publications on the event loop.

**Test:** `PublicationExchangeTest.PrefixThatMovesFromTheRosterToAPublicationStaysProtected`.
