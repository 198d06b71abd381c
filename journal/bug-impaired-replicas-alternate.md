# Impaired replicas replaced each other after every round

**Found by** a developer (a model), when a unit test failed after an unrelated change of timing.

**Symptom.** With most of 100 members down, the victim's two replicas took the incident over 148 times in 60 s. A lease whose answer had been lost lapsed.

**Cause.** A driver that reaches no majority is impaired, and the standby replaces it at once. If both are impaired, each repeats the first round and discards what the other had missed, so no driver lasts long enough to poll those members.

**Fix.** From 100 members, where a round is costly, a replica does not replace a responsive, reporting driver within 10 s of its own last takeover. In smaller alliances the replicas still alternate; that was not changed or measured.

**Cost.** If both replicas were impaired and only the standby recovers, it takes over up to 10 s later.

**Test.** `UnreportedLeaseTest.IsFoundAndRenewedWhileItsMemberRefusesSamplesInALargeAlliance`.
