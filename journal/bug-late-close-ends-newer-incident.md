# A late close ended the incident that was opened after it

**How it showed.** Found by an independent tester (a model). The standby was cut from the other replica and the enforcer.
The operator closed an incident and alerted again. When the partition ended, the new incident was closed too.

**Cause.** The standby's driver had adopted the new leases as those of an unknown duplicate. On the old close it closed
their identifier at the ingress, from which the other replica then learned that close.

**Fix.** An unknown identifier is never closed, because it may also be that of a wider incident. Only its adopted leases
are withdrawn, and only by the process that accepts the close from an operator, which knows that they preceded it. The
member then rejects a true duplicate's new orders.

**Cost.** After a close at another replica, an unknown duplicate's lease stays until its record arrives, or it expires.

**Test.** `AcknowledgedChangeTest.LateCloseSparesNewerIncidentWhoseLeaseWasAdopted`,
`MergeTest.CloseSparesUnknownIncidentOfAllVectorsWhoseLeaseWasAdopted`.
