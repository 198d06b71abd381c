# A wider alert took a merged host out of its incident

**How it showed.** Found by an independent tester (a model). A host was merged into a /24 without a vector. After a /23
alert for the host's vector, closing the host's identifier closed the /23.

**Cause.** Each record belonged to the widest incident that covered it.

**Fix.** It belongs to the oldest.

**Cost.** None.

**Test.** `CatalogTest.MergedRecordStaysInItsIncidentAfterOverlappingAlert`.
