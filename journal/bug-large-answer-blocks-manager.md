# One member's answer blocks the victim's manager

**Found by:** an independent tester (a model).

**Symptom:** Answers in which 4,096 links matched every sample blocked the manager for 4 s at a time and took over 2
GiB.

**Cause:** A match is one bit of an answer, but the manager stores and evaluates each.

**Fix:** An incident accepts at most 2^20 pairs of a link direction and a matched or unknown sample from one member, and
otherwise lists it with `invalid_answer`. The same run then peaked at 154 MiB, and its slowest API request took 1.4 s on
a shared host. Finding a link's observation or entry also takes logarithmic time, so that a round's work is not quadratic
in the number of links that a member reports. For the same reason, the planner collects the replaceable host rules once per plan.

**Failed attempts:** Bounding the parsed message alone left 5.1 s and 1.8 GiB. With linear searches, requests still took 2.4 s on a loaded host.

**Incomplete fix:** A test that counts comparisons showed two further searches, each over all leases for every entry. With 2,000
entries, the first 0.5 s of an incident took 68 million comparisons. The planner now indexes the leases once per plan, which leaves 12 million.

**Memory:** The run still peaked at up to 313 MiB, because rounds of at most 128 samples pass the limit on pairs. A heap
profile showed 139 MiB of samples that were copied for each entry, and 51 MiB of decoded answers in the window. The entries of one member
now share 2^18 copies per group of traffic, and a window drops its older rounds once one member's answers exceed 32 MiB.

**Left:** These bounds apply to each window, so such answers to many incidents at once still exceed 256 MiB.
`KnownIssueLargeAnswersToManyIncidentsExceedTheMemoryLimit` extrapolates that from one window.

**Cost:** A member is unreached in a round of 4,096 samples if over 128 of its probes are down. A member with such large answers
can shorten the window to one round, which hides entries that have too few samples in it.

**Test:** `EvidenceMemoryTest`, `MisbehaviorTest.IncidentRefusesAnswerInWhichAllLinksMatchAllSamples`,
`MisbehavingMemberTest.ComparisonCountIsNotQuadraticInReportedEntries`.
