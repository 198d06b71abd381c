# Clients' retransmissions hid an unprobed entry

Found by the simulator (`floods` 250102934 and six others). A flood entered on an unprobed link, left the alliance and
reentered. Only the reentry was named.

**Cause.** The clients on the same path retransmitted, so all samples of the link counted as possible copies. A copy can
cross an unobserved member link from any member that received one, which explained the unprobed start.

**Fix.** A path is that of copies only if its samples are at most four times the repeated ones on one of its links.

**Cost.** None measured.

**Test.** `PathReconstructionTest.FewRetransmissionsDoNotHideUnprobedEntryBeforeReentry`, and the listed seeds.
