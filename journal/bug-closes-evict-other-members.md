# One member's closes evicted another's

**How it showed.** Found by an independent tester (a model). After 16,400 closes of invented incidents, a repeated
query created a lease for the victim's closed incident.

**Cause.** All requesters shared one queue of closes.

**Fix.** What a member supplies is charged to it. A full table evicts the oldest close of the requester that has the
most.

**Cost.** None.

**Test.** `TableBoundsTest.ClosesOfOneRequesterDoNotEvictAnothers`.
