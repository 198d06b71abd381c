# Merged alerts removed one of the last 200 closed incidents

**How it showed.** Found by an independent tester (a model). After ten closed incidents with 1,020 merged alerts each, the
eleventh latest got 404.

**Cause.** Merged identifiers count toward the 10,000 closed ones, and the oldest incident was removed whole.

**Fix.** Of the last 200, the catalog and the checkpoint remove only the merged records.

**Cost.** Up to 200 further records.

**Test.** `MergedIdentifiersDoNotEvictListedIncident` in `CatalogTest` and `CheckpointTest`.
