# Overlapping incidents removed and installed one rule without end

**How it showed.** Found by an independent tester (a model). It took a host's incident without a vector and a SYN
incident for its prefix.

**Cause.** The prefix's driver adopted the host's lease as that of a merged incident and withdrew it. The host's driver
ordered it again.

**Fix.** A driver owns the leases of the records that it serves. It adopts others only if their identifier is unknown
and their destination is its own.

**Test.** `MergeTest.OverlappingIncidentsKeepTheirOwnRules`.
