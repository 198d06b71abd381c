# Closing a prefix closed another incident

**How it showed.** Found by an independent tester (a model). A host's alert joined a SYN incident for its prefix, and an
alert without a vector made it a separate incident again. Closing the prefix closed the host's too.

**Cause.** The record still counted as a duplicate of the prefix's.

**Fix.** A widened record is a duplicate only of an incident that still covers it.

**Test.** `MergeTest.WidenedHostOutlivesCloseOfItsFormerIncident`.
