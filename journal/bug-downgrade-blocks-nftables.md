# A downgrade to 0.3.0 with a rule in force disables nftables limits

**How it showed.** Found by an independent tester (a model). The next flood's lease stayed `pending`.

**Cause.** Release 0.3.0 does not know a rule's limit chain, which references its counter, so each deletion fails.

**Fix.** None: the fault is in that release. The manual's downgrade steps now delete the tables.
