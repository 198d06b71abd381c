# One requester took every rule of an enforcer

**How it showed.** Found by an independent tester (a model). One order took all 200 rules under default settings, and
another victim was refused. Lowering `max_rules` ended no lease.

**Cause.** Capacity went to the first requester, and the policy's count applied only to new leases.

**Fix.** No requester can keep another from an equal share. In a full enforcer a new lease preempts the newest rules
of a requester that holds more than the new one's would. The same applies to the 32 leases of a rule and to the lease
table. A reload ends the leases beyond `max_rules`.

**Rejected.** A fixed quota: one fortieth of the table is 5 rules, although most enforcers serve one victim at a time.

**Cost.** A large requester loses rules when a smaller one arrives; `preempted_leases_total` counts them.

**Test.** `SharingTest.SecondRequester*`, `TableBoundsTest.WaitingLeasesOfOneRequesterDoNotExcludeAnother`,
`TableBoundsTest.PreemptionThatCannotMakeRoomEndsNothing`, `ReloadTest.LowerMaxRulesEndsTheExcessLeases`.
