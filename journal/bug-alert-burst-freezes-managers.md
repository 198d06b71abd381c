# Alerts for the hosts of a /22, or their close, froze both managers

**Found by:** A tester, a model, who alerted 1,024 hosts of a flooded /22 and closed the merged incident.

**Symptom:** The manager served 7 alerts/s, and an unrelated alert got no reply for 31 s. After the close, both APIs were unavailable
for 33 to 61 s, and the rules stayed.

**Cause:** Work per request that grew with the merged records. Shares are of the main thread's samples in `perf`.

| Work | Share | Fix |
|---|---|---|
| Each answer to a close order, of which each merged identifier has one per member, decoded the snapshots of all records | 66% of a close | Answers are compared in batches, 2 ms per record apart |
| Decoding them merged the whole limit history again for each snapshot, so one view took seconds | 84% of a close, partly within the row above | One merge for all snapshots |
| The gauges built the views of all closed incidents every 5 s, and discarded them | | Only the open ones are built |
| Each reply to an alert merged the findings of all records, with histories that it then discarded | 31% of a burst | `MergedViewCache`; no histories; no view for the alerts of a notification |
| API calls ran one per loop iteration, which takes tens of milliseconds beside 1,000 drivers | | Slices of 25 ms |

**Options:** Pacing the replies, so that more of them share a view, would limit a sequential sender to a few alerts per second.
Omitting `merged_ids` and `limits` from a reply would break the API. So a reply still copies and formats those lists.

**Cost:** In lists, replies and notifications, the findings of an open incident with at least 32 records are up to 1 ms per record old,
and at most 1 s. Its identifiers, settings and state are current, and so is `GET /v1/incidents/ID`. Final drop counts are stored up
to 4 s later.

**Tests:** `AlertBurstTest`, which counts decoded snapshots, and `CallQueueTest.RunsOneSliceOfCallsPerLoopIteration`.

**Measured** on 3 shared CPUs with all nodes and 32 senders, as the longest response time of `/v1/status` (one run each):

| Load | Before | After |
|---|---|---|
| 1,024 hosts of a /22 in random order | 4.5 s | |
| Their close | Over 20 s | |
| 4,096 hosts of a /20 in ascending order, 200/s | | 0.29 s |
| Their close, with 3,563 merged identifiers | | 0.36 s |
| Hosts of a /20 in random order, which stay about 1,000 separate targets | 4.0 s without the slices | 0.59 s |

**Remaining:** In the last case the drivers saturate the main thread. It accepts about 45 alerts/s, and lists and closes take 1 to 2 s
while another program competes for the CPUs.
With two test programs and the linter on the same 3 CPUs, the reply to an unrelated alert behind 1,024 others once took 30 s, although its
flood was limited after 6 s. The cause was not profiled; formatting each reply's lists on the HTTP thread is the suspect.
