# One upload blocks a manager with many prefixes

**Found by:** an independent tester (a model).

**Symptom:** With 5,000 prefixes, a capture of 900,000 packets delayed an alert by 20 s, and a neighbor disconnected.

**Cause:** `Member::may_protect` scanned all prefixes for each packet, at the origin and at every relay.

**Fix:** A permitted request's work does not grow with the roster. The check is now a binary search of the sorted
prefixes.

**Cost:** None known.

**Test:** `MemberPrefixesTest`.
