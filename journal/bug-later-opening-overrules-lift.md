# A partitioned replica still overruled some lifts

**Found by:** a tester (a model), in a review of the [settings' versions](settings-versions.md).

**Symptom:** A lifted link was limited again by a replica that opened its own incident later, or that had a rate with a higher
version than the lift.

**Cause:** The highest time of all settings does not show that a replica has each earlier one.

**Fix:** Overrides and closes are compared apart from rates. While a replica is missing, the one with a quorum also repeats its
lifted links in an order every 3 to 6 s. The enforcer refuses leases there from a replica without a quorum for 18 s.

**Rejected:** Keeping the lifts at the enforcer until their close: a close that it misses would block that link for the member's
last manager for good.

**Cost:** One small order per member with a lift, only while a replica is missing. A later opening still overrules the lift once
those orders have stopped.

**Tests:** `PartitionedDriverTest.LaterOpeningDoesNotOverruleLift`, `LiftWithVersionBeforeAKnownChangeHolds`,
`KnownIssueLaterOpeningOverrulesLiftOfAFailedReplica`.
