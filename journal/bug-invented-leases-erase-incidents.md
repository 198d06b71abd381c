# A member's invented leases erased closed incidents and delayed closes

**How it showed.** Found by an independent tester (a model). A member reported leases under made-up incident
identifiers. The victim lost its closed incidents, and a rule at an honest member outlasted its close by 57 s.

**Cause.** A close stored every reported identifier, which evicted real records. Their withdrawals delayed those for
other members.

**Fix.** A close stores only the catalog's identifiers. A reported one is withdrawn only at the member that reported it,
orders to one member do not delay another's, and a driver adopts at most 8 unknown identifiers per member.

**Test.** `InventedLeaseTest.IdsAreNotStoredAndDelayNoClose`.
