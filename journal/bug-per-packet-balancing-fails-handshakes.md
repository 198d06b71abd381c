# Per-packet load balancing made clients fail their handshakes

Found by an independent tester (a model). With SYNs and ACKs spread over two customer links, a clean entry was limited.

**Cause.** Each probe joins only its own link's segments, so half of its answered SYNs had no ACK.

**Fix.** An ACK that may have taken another link is no evidence. A probe sees the mirror image: ACKs that complete an
answer whose SYN it never saw. It omits missing ACKs in proportion to those. Omitting all of them
[hid floods](bug-clients-vouch-for-flood-on-split-paths.md).

**Rejected.** Answers without a SYN also occur with per-flow balancing, where outcomes are right. Joining segments
across probes would send every ACK to a manager.

**Cost.** On such links, a small flood that only handshakes show is not limited.

**Test.** `SplitPathTest`.
