# A half-upgraded ingress got a rule without the signature

**How it showed.** Found by an independent tester (a model). With one ingress manager on 0.3.0, a second rule for all
SYNs came and went, and dropped a third of the clients.

**Cause.** Requests alternated between the replicas. The old one reports no rule features and omits the leases that
use them.

**Fix.** A member's features must not depend on which replica answers. Heartbeats carry a protocol revision, and
requests go to a healthy upgraded replica. The victim ignores a report without features for 10 s after one that had
them.

**Cost.** During an upgrade the upgraded replica gets all requests. If it fails, the plain rule follows up to 10 s
later. The victim and the ingress's neighbor must be upgraded.

**Test.** `IngressDecisionTest.UpgradedReplicaGetsTheRequests`,
`IngressDecisionTest.ReportsOfAnEarlierReleaseDoNotWidenASignature`.
