# `bifrost trace --time any` reported expired packets as not seen

**Found by:** an independent tester (a model).

**Symptom:** For a capture of 110 s, it showed about 2,600 recorded packets as "Not seen", and the trace as complete.

**Cause:** The API's `time=any` ignores timestamps, and [the earlier fix](bug-expired-packets-not-seen.md) marked expired packets only
in the automatic mode.

**Fix:** If a trace at the timestamps finds significantly fewer packets, the capture's clock is wrong, and unmatched packets before the
earliest certain match are expired. Otherwise those over 60 s old by the manager's clock are.

**Cost:** A capture with unmatched packets takes a second trace. An old capture that was replayed and matched nothing is "Expired".

**Limit:** The API's own answer to `time=any` still speaks only of the retention window. Without any match, a fast clock is not detected.

**Test:** `test_packets_before_the_oldest_match_are_expired_with_a_wrong_clock`,
`test_any_time_trace_without_matches_reports_old_packets_as_expired`.
