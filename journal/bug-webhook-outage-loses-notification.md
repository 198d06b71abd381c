# A webhook's long outage lost notifications

**Found by:** a tester (a model), on the daemons.

**Symptom:** After a receiver's outage of 11 minutes, `incident_opened` never arrived for an open incident.

**Cause:** The sender dropped a notification after 15 attempts of any kind, and the tracker had marked it as sent.

**Fix:** Attempts during an outage (no answer, 408, 429, 502 to 504) do not count. The queue's length still bounds the memory.

**Rejected:** Moving a failed notification to the end of the queue delivers a close before its opening.

**Cost:** A notification for which alone the receiver times out or answers 502 [blocked the later ones](bug-webhook-502-blocks-queue.md). Other
statuses still end the retries after 10 minutes.

**Tests:** `WebhookSenderTest.KeepsNotificationsInOrderThroughALongOutage`. `KeepsOrderWhileReceiverIsUnavailable` now shows the
drop with 500 and 507.
