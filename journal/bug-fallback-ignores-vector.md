# A lease of another vector kept a lifted entry's fallback

**Found by** an independent tester (a model). A lifted SYN entry passed 25 of 1,000 pps beside an NTP entry in `dry_run`.

**Cause:** Any unenforced lease at a member justified fallbacks of all vectors on the next link.

**Fix:** A fallback is placed and kept only for a lease whose vector overlaps its own.

**Cost:** None measured.

**Test:** `FallbackTest.LiftEndsFallbackBesideAnotherVector`.
