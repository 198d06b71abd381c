# Invented members make every trace fail

**Found by:** an independent tester (a model).

**Symptom:** One member listed 16,384 invented ASNs in its answers, and traces of 3,000 packets got 413.

**Cause:** The origin added all of them to each packet's unknown members, whatever the answer's roster version.

**Fix:** What a member claims is bounded per member. An answer adds at most 16, and only with a newer roster version. A
verified roster names all new members (see [bug-new-member-omitted](bug-new-member-omitted.md)).

**Cost:** A lying member can still make traces incomplete, as it can by not answering. If the origin cannot verify a
roster that adds many members, it may list only some.

**Test:** `InventedMembersTest.OneResponderAddsFewUnreachedMembers`.
