# A merge discarded the entries of an ended flood

**How it showed.** Found by an independent tester (a model). After a wider alert, the incident no longer named the
ingress of a flood that had ended.

**Cause.** The findings ended with the merged record's driver, and the new driver found no samples of that flood.

**Fix.** An incident's view unites the findings of all of its records.

**Test.** `MergeTest.NamedEntriesOfEndedFloodSurviveWiderAlert`, `MergeTest.NamedEntriesOfEndedFloodSurviveAggregation`.
