# Missing data turned the gate off, or kept it shut

Found by a tester (a model) on real daemons: a new service of 20% was limited if any probe of the victim's member was down or absent, and 16 hosts
at 5% of their capacities got a prefix rule. Found by the benchmark: mixed victim 77068 had six innocent links limited within its `capacity_bps`.
Found by the simulator: in `restart` 107, a probe with an empty disk learned a flood as the budget.

**Cause.** An incomplete profile removed the groups' ceilings, and an unknown budget restrains nothing. An aggregate resolved its settings for its
own prefix. A signature needed both capacities to replace the ceiling.

**Fix.** The gate falls back to the remaining probes' and the entries' ceilings, and the latter bound a ceiling that has only just been learned.
No aggregate covers a host with its own capacity or policy. One declared capacity suffices where it bounds the traffic.

**Cost.** Without the victim's ceiling, the first limit takes one more round trip. Hosts with their own capacities need a rule each. With only
`capacity_bps`, a flood that neither fills the link nor loads a service is only proposed.

**Tests.** `GateWithoutProbeTest`; `GateLoadTest`: `HostsWithOwnCapacitiesGetNoAggregate`, `EitherDeclaredCapacitySparesANewService` and
`FloodThatARestartedProbeLearnsIsLimited`, `FloodSoonAfterAProbesRestartStaysLimited`; `VictimTest.NewServiceWithinTheDeclaredLinkCapacityGetsNoRule`.
