# The victim's upgrade undid another member's revocation

**How it showed.** Found by an independent tester (a model). An ingress on release 0.3.0 revoked the lease for an
incident's second vector. The rule returned when the victim upgraded.

**Cause.** That release opened a further incident per vector, and the revocation named it. Later ones order under the
parent's identifier.

**Fix.** A vector that has such a record is ordered under that record's identifier. Listing it as merged, the first
attempt, failed because the old ingress ignores the list.

**Cost.** Such an incident sends no order in its queries, so its limits take one more round trip.

**Test.** `MergeTest.FurtherVectorOfEarlierReleaseIsOrderedUnderItsOwnId`.
