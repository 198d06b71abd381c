# Twenty incidents, or one upload, saturated a probe with 512 links

**Found by:** an independent tester (a model).

**Symptom:** With ordinary traffic toward the victims on every link, 7 of 20 incidents were named within 10 s. An upload of
250,000 packets delayed an alert's name by 34 to 40 s. The probe's main thread stayed at 100%, and its links were `probe_down`.

**Cause:** For the upload, each link copied, decoded and searched every batch, all in one callback. For the incidents, the
search was only 3% of the profile. Each incident left two watches on every link, and every watch cost time in every slice.
Each round also sent 1,024 sample requests, and a search for reflected requests 2,048. They waited in the socket for
longer than their timeout of 1 s, and each failure caused another round.

**Fix:** See [many incidents on one probe](probe-incident-load.md).

**Cost:** A lookup that waits until its timeout is `busy`. Beside over 50 watches, or on a saturated probe, a filter with
under 20 packets/s is estimated for up to 2 s longer. One link can use the lookup budget of its probe's other links.

**Test:** `SearchQueueTest`, `QueuedLookupTest`, `SampleCallQueueTest`, and in `MultiLinkProbeTest`
`BurstOfSampleRequestsWaitsInTheManagerWithoutTimingOut` and `LinksOfOneProbeShareTheLookupBudget`.
