# A stale or restored replica reverted the prefix list at every member

**Found by:** two independent testers (models).

**Symptom:** One `prefix add` at an isolated or restored replica withdrew confirmed prefixes and published withdrawn ones again. Without a quorum, a withdrawal with an earlier `ETag` did not apply.
A member with new keys could not withdraw its earlier list. A `PUT` that a later change contradicted, and changes beyond 2,000,000 prefixes, got 200 without being in force.

**Cause:** A replica signed its whole list under the time of its latest register, which says nothing about the changes that it lacks. An empty first list was not published, and
the replies did not depend on the publication.

**Fix:** Only a quorum advances a publication's time; [prefix-list-versions](prefix-list-versions.md) has the design. The two requests get 409 and 413, and a failed publication is an error in the reply.

**Cost:** A change takes one more quorum read and write before it is published. On loopback, the median reply of three alternating runs took 128 to 257 ms instead of 105 to 109, and the slowest 272 instead of 268. A replica that has just lost its quorum publishes after their timeout of 2 s, or 10 s with a stalled disk.

**Test:** `ApiPrefixListTest`, from `ReconnectedReplicaNeverRevertsConfirmedChanges` on.
