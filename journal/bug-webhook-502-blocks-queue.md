# One notification that always got 502 blocked all later ones

**Found by:** a tester (a model), on the daemons.

**Symptom:** A gateway answered 502 for one body. The next notification was still undelivered after 690 s.

**Cause:** [Attempts during an outage do not count](bug-webhook-outage-loses-notification.md), and the status alone decided what an
outage was.

**Fix:** From the 15th such failure, each one is followed by an attempt with a later notification, in rotation. A failure directly
after that one's delivery counts as a rejection. A 429 or `Retry-After` causes no additional request.

**Rejected:** Counting 502 again loses notifications in a gateway's outage.

**Cost:** An outage of over 9 minutes gets two requests a minute, and one notification arrives out of order if it ends between
them. Until the failing notification is dropped, new ones wait up to 60 s, or longer if queued ones fail too.

**Tests:** `WebhookSenderTest.NotificationsThatAlwaysGet502DoNotBlockLaterOnes`, `OutageLosesNoNotificationWhicheverRequestEndsIt`.
