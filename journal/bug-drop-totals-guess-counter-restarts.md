# Drop totals were doubled or too low

**How it showed.** Found by an independent tester (a model). A stale record after a revocation doubled a total. A
router's restart lost the earlier drops. A closed incident lacked its last seconds.

**Cause.** Readers guessed a counter's restart from the order of states. The answer to a close was discarded.

**Fix.** The enforcer continues a rule's count across the router's resets, and gives each installation an identifier.
The answer to a close has the final counts, which the victim stores in one further snapshot.

**Left.** A router loses the drops since its last listing (5 s). Later fixes cover [the enforcer's restart](bug-router-restart-erases-drop-counts.md) and
[a final count that reaches no manager](bug-final-drop-count-lost.md).

**Test.** `RateChangeAfterARevocationCountsDropsOnce`, `OutdatedReportAfterRevocationAddsNoDrops`,
`ReinstallsLostRuleAndReportsDrops`, `CloseDuringFloodIncludesLastDrops`.
