# A router-wide rule hid another sampled entry

**Found by:** A tester, a model.

**Symptom:** A flood of 8,000 pps moved to another sampled link of a FlowSpec router. That link was not named, the incident read 250 pps, and the route was withdrawn after 65 s.

**Cause:** A link needs 16 of its 512 headers to reach the victim, and the first link's route dropped nearly all of them.

**Fix:** The lookup proves that a member carries the flood; which of its links does is its own word. So a link that a confirmed link's rule covers is named for
that rule's headers without a lookup. It gets its verdict as usual, and its lease maps to the route that already exists.

More headers, or matches that add up over several lookups, were rejected: at 1:2,000, a rule of 50 pps passes one sampled packet in 40 s.

**Cost:** Such an entry can have a `false_match_bound` of 1.

**Test:** `SampledLinkTest.FloodThatMovesBehindARouterWideRuleIsNamedAndStaysLimited`.
