# An alert that beat a close was cancelled, or had the wrong settings

**How it showed.** Found by an independent tester (a model), across a partition. With 1.8 s of clock skew, a prefix's
close cancelled a later alert for one of its hosts. A host that survived lacked the later lift and rate. A successor
lacked a rate that an alert had set, and its own alert's rate replaced a newer one.

**Cause.** A host's alert has its own record, and so got neither the margin nor the settings of a repeated alert. A
successor got copies of only some changes, and its alert was dated by its opening.

**Fix.** Both kinds of alert have the same margin. Both read the changes that their closed predecessors received after
the close, in place of copies. A successor's rate has the time of its alert. If several replicas open it, the earliest
opening counts at each of them.

**Cost.** None. A close still ends a host's alert that the replicas' measured clocks show to be earlier, within 3 s too.

**Test.** `MissedCloseTest`, `CatalogTest.RecordThatTwoReplicasOpenedHasTheEarlierTime`.
