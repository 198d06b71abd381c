# A large Alertmanager notification blocked the manager

**How it showed.** Found by an independent tester (a model). A notification with 4,096 hosts kept both replicas from
answering for 158 s, and the rule of an unrelated flood expired.

**Cause.** The handler processed all alerts in one callback, and so did the queue of alerts that wait for a current
history. Each opening rebuilds the catalog's index of all open records.

**Fix.** Both run in slices of at most 50 ms or 256 alerts, and concurrent notifications take turns. Beyond 16,384 queued
alerts, a further one gets `busy`.

**Left.** The time per alert still grows with the open records, so such a notification can time out with status 503. Its
alerts are still processed.

**Test.** `AlertBatchTest.LargeBatchLetsOtherAlertsAndCallbacksRun`.
