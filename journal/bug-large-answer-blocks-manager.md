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

**Cost:** A member is unreached in a round of 4,096 samples if over 128 of its probes are down.

**Test:** `MisbehaviorTest.IncidentRefusesAnswerInWhichAllLinksMatchAllSamples`,
`MisbehavingMemberTest.ComparisonCountIsNotQuadraticInReportedEntries`.
