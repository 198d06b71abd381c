# On FlowSpec a revocation made the limit stricter

**How it showed.** Found by an independent tester (a model). Revoking one of two links' leases was `applied`, and the
route, which covers every interface, fell from 200 to 100 pps.

**Cause.** A revocation covered one link, but a router-wide rule covers all.

**Fix.** A revoked link is not limited for that incident. On a router-wide enforcer the revocation includes the
requester's overlapping leases on the other links, and the manager refuses the incident's orders for them.

**Cost.** The other links lose that limit too. Each lease is approved again separately.

**Test.** `RevocationTest.RouterWideRevocationCoversEveryLink`.
