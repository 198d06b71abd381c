# The victim listed a limit as active after a roster had ended it

**How it showed.** Found by an independent tester (a model). The ingress installed a roster without the incident's
prefix. The victim showed the limit as `active` for 56 s.

**Cause.** Only the answer to a query reports a lease's end, and the ingress refuses the queries for that prefix.

**Failed attempt.** The refusal `forbidden` of a renewal ended the lease at the victim, and the test still failed. By
reading, no renewal is sent, because its nonce also comes from those answers.

**Fix.** A refused query makes the victim send an order, without a nonce if need be. The refusal `forbidden` ends the
lease there unless it has an expiry, which shows that the member still holds the lease.

**Test.** `RemovedPrefixTest.ForbiddenLimitIsNotListedAsActive`.
