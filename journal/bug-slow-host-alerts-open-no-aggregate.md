# Slow alerts for the hosts of a flooded prefix opened no aggregate

**Found by:** a tester (a model). 64 hosts got 15 pps each, and one alert per second. Nothing was limited, although the same alerts at once gave one prefix rule.

**Cause:** Each host was within its own budget, and then counted as flooded only for 10 s after its alert. So 16 never counted at once.

**Fix:** A host with a `within_budget` proposal counts toward a dense group. The aggregate is still judged by its prefix's budget.

**Cost:** Groups are sought only when an alert arrives, so the hosts of the last alerts can be too few for an aggregate of their own.

**Test:** `AggregatesTest.SlowAlertsOfHostsWithinTheirBudgetsOpenAnAggregate`.
