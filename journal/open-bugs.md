# Open bugs without a test

Independent testers (models) showed each of these on real daemons, with a passing control. The causes come from reading
the source. Unless a row says otherwise, no fix has been tried.

| Trigger and effect | Cause |
|---|---|
| The standby is partitioned from before a flood until 15 s after the close. The closed incident then has no flood in its chart, and lists every member as unreached | `lacks_final_findings` stores the standby's view because its chart ends later, and `load_final_findings` prefers it although that driver was impaired. It came with the stored findings |
| A `dns_response` incident is closed, and its flood ends. An NTP flood starts 23 s later on another link, and the detector opens nothing | `is_same_flood` accepts any overlap of the two vectors, so the new flood extends the hold. It came with the hold against the detector |
| An isolated replica answers an approval with 503. The lease is revoked at the other replica, where the repeated approval then installs the rule | `has_revoked_approval` needs to know of the first attempt |
| Sixteen hosts are aggregated. One later gets 80 times its peak on another link and is alerted again, and that link stays `within_ceiling` | The prefix's ceiling judges it. The change in bug-host-judged-by-prefix-ceiling.md did not fix this case |
| A download starts under an ACK flood's rule. After 106 s, with the flood over, it gets 0.27 of 16 Mbit/s | Its packets count as a sign of the flood |
| An incident without a vector is still open after its flood, and the victim sends more DNS queries or SYNs than usual. Over 60% time out | The test for solicited traffic does not cover these replies |
| A revocation makes another approved lease wait again, and its notification has the earlier `id` | Only a revoked lease has the `revocation_id` that the tracker appends |
