# Webhook notifications are lost or repeated

**Found by:** an independent tester (a model).

**Symptom:** A notification that got 404 was dropped at once, a 200 with a large body counted as a failure, and a lease
that awaited approval a second time caused none.

**Cause:** Only some statuses were retried, the response body was read, and a sent condition was kept for as long as its
lease.

**Fix:** Every status but 2xx is retried, without delaying other notifications if the receiver is available. Bodies are
ignored. A lease's new condition ends its previous one, and the `id` includes the revocation that an approval would
lift.

**Cost:** A receiver that rejects everything gets each notification for 10 minutes.

**Test:** `WebhookSenderTest.RetriesRejectedNotificationAfterLaterOnes`,
`NotificationTrackerTest.ReportsApprovalAndPlacementOncePerLiveLease`.

**Second fix:** A second tester (a model) still got the same `id` for a lease that a revocation made wait again. Only the
API's list had the `revocation_id`, and the unit test set it by hand. The notifier now gets it too
(`test_lease_that_awaits_approval_again_has_a_new_id`).
