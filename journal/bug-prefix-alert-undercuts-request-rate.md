# A prefix alert cut a pinned rate on the requests

Found by an independent tester (a model). A host's rule of 1,000 pps fell to 50 pps after an alert for its /24.

**Cause.** A wider target inherits a host's rate as a lower bound with `MODE_AUTOMATIC`, which the requests' lookup skipped. Both
leases share a rule, which takes the lower rate.

**Fix.** The lookup returns the highest such bound. It approves nothing.

**Cost.** None measured.

**Test.** `PrefixAlertKeepsThePinnedRateOfAHost`.
