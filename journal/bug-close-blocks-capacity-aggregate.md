# An earlier close blocked a full member's aggregate

**How it showed.** Found by an independent tester (a model). With the standby stopped, a prefix was closed and three of
its hosts were alerted. The ingress rejected their aggregate as a duplicate of the closed incident.

**Cause.** Without a responding standby, orders carry the time of the latest alert. The aggregate had none of its own, and
used the time at which the standby last responded.

**Fix.** It uses the latest alert of its hosts.

**Cost.** None.

**Test.** `CapacityAggregateTest.IsLimitedAfterEarlierCloseWithStandbyDown`.
