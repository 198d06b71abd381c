# A pinned link was named after a restart or during a partition

**How it showed.** Found by an independent tester (a model). A link with only clients was pinned. After a restart and a
reset, or at a replica that lacked the pin, it was named as a flood, and its rule fell to 1 pps.

**Cause.** A driver took every lease that it found at a member for the limit of a current flood.

**Fix.** An order says that only an override explains its limit, and the member returns that in the lease. A driver gives
such a lease no flood time, and leaves it alone while its own history may lack the override.

**Cost.** One optional field. A member of release 0.4.0 does not return it, nor does a restarted enforcer before the next
renewal.

**Test.** `OperatorSettingsTest.ResetAfterRestartEndsPinAndNamesNoLink`,
`OperatorSettingsTest.DriverThatLacksPinNeitherChangesNorNamesIt`.
