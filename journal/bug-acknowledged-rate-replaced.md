# A prefix's repeated alert replaced a host's acknowledged rate

**How it showed.** Found by an independent tester (a model). After an update to 900 pps and a repeated prefix alert with
800, a host had 800, and after a restart from a checkpoint its first rate of 20. A host alert's rate was not stored if
the prefix had the same one.

**Cause.** The catalog paired the update's time with the alert's value, and the checkpoint kept only the later of the two
events. The test for a redundant rate included inherited rates.

**Fix.** An update keeps its value and its own event in the checkpoint. A rate is redundant only if the record itself
has it.

**Cost.** None.

**Test.** `MergeTest.HostKeepsUpdatedRateAfterRepeatedPrefixAlert`,
`MergeTest.HostKeepsToleratedRateThatEqualedThatOfItsPrefix`, `CheckpointTest.KeepsRateUpdateBesideLaterRateOfAlert`.
