# Rare normal packets prevented a signature

Found by an independent tester (a model). With 0.4% of normal DNS responses, a DNS flood under a `udp` alert got a plain
rule, and clients lost 77%.

**Cause.** The profile keeps as many samples of a rare vector as of a frequent one, and the search counted them without
their weights.

**Fix.** Every count of normal packets is weighted by rate, through `NormalScale`.

**Cost.** None measured.

**Test.** `HeaderSignatureTest.NormalPacketsCountByTheirRate`.
