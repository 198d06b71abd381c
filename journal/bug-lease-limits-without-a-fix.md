# Known limits of leases that have no fix yet

Reviewers and an independent tester (all models) listed these.

| Limit | Why it remains | Expected failure |
|---|---|---|
| A lying victim limits traffic to a prefix that a second member lists too | The roster authorizes both, and only a victim can label its traffic. List the prefix for one member, or use manual mode | `OrderChecksTest.KnownIssueMemberLimitsPrefixThatAnotherAlsoLists` |
| A lying ingress claims matches and gets the verified sources, which relays can read too | Bucket keys stay on the probe, so no other member can check a match. Hiding the list from relays needs encryption keys in the roster | None: the answer equals an honest one |
