# A reflection that was stopped at its spoofer was shown as not limited

**Found by:** a tester (a model), in the console.

**Symptom:** Once the rule on the replies had ended, the page had 0% limited, no limits and a red entry, while the rule on the requests
dropped 599 pps. After the close, the totals omitted its 98,944 packets, and its own row kept an early count.

**Cause:** The summary, the limit history and the final counts read only `limits`, not `request_limits`. The console drew every ingress
without a rule as not limited, and the API took an entry without a recent count for flooded while the requests lasted.

**Fix:** All of them include the limits on requests. An entry whose flood has ended is neutral, and counts as limited while such a limit is
in force.

**Cost:** The start and the end of such a limit cause a snapshot, like those of other limits.

**Tests:** `test_reports_show_both_legs_and_the_close_ends_the_lease`, `LimitStateTest.*`,
`TimelineTest.VolumeBelowTheDropsOfItsRulesIsALowerBound`.
