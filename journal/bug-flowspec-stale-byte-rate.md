# FlowSpec keeps the byte rate of a flood's former packet size

**Found by:** an independent tester (a model).

**Symptom:** After a flood's payload shrank from 1,400 to 20 bytes, the route passed 2,975 of its 3,000 pps.

**Cause:** A renewal rebuilt the routes for a new rate or new classes, but not for a new mean length.

**Fix:** Every input of a route makes it stale.

**Cost:** None known.

**Test:** `FlowSpecTest.AnnouncesByteRateAgainWhenPacketLengthChanges`.
