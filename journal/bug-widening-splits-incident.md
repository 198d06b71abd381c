# An alert without a vector restored, moved or lost a host's settings

**How it showed.** Found by an independent tester (a model). For a host that was merged into a prefix's incident, such an
alert restored a removed lift, or made the prefix's rule limit a lifted link. Across a partition it undid a newer reset
and rate, or was cancelled by the close of the prefix, which did not cover it.

**Cause.** The alert widened the merged record, which then left its incident with copies of that incident's settings. The
copies had new order times and omitted resets, and the prefix lost the originals.

**Fix.** Only a primary record is widened. Otherwise the alert opens its own incident, and nothing is copied: an incident
reads the overrides, and if it has none the rate, that other open incidents have for the alerts that it also covers. A
close ends only the alerts that the closed incident covers.

A second tester found that a lift or rate on the new incident did not reach the merged record. Settings are now read in
both directions (`MergeTest.SettingsOfIncidentWithoutVectorApplyToMergedHost`).

That still omitted a reset, and read a rate only for a host without one, so the prefix's incident kept its lower or pinned
rate. The new incident's later rate now replaces the host's and is a lower bound for the prefix, and its reset applies in
both (`SplitHostTest`, `MergeTest.ResetOnIncidentWithoutVectorEndsPinOfMergedHost`).

That bound also replaced a prefix's higher automatic rate, as a further tester found, so it is now a lower bound on that
rate (in `MergeTest`: `RateOfHostDoesNotLowerAutomaticRateOfPrefixIncident`, `RateOfHostRaisesAutomaticRateOfPrefixIncident`).

**Cost.** Such an alert gets a new identifier. The settings that it reads end with the close of the prefix.

**Test.** In `MergeTest`: `AlertWithoutVectorDoesNotRestoreRemovedLift`,
`PrefixRuleSparesLiftOfHostAfterAlertWithoutVector`, `PrefixRuleSparesLiftOfHostThatWasWidenedBefore`,
`AlertWithoutVectorAtStaleReplicaRestoresNoSetting`, `CloseOfPrefixSparesAlertWithoutVectorAcrossPartition`.
