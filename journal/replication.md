# Replicating incidents between a member's managers

**Partly superseded** by [decision-quorum.md](decision-quorum.md), for the history state and full disks.

## Problem

Incidents, operator decisions and audit records cannot be recomputed. Both replicas of a member
take requests, either may be down, and either may come back with an old or empty disk. A flood is
exactly when a member is most likely to be cut in two, so an alert must be accepted by a replica
that is alone.

## Options

Only the last one was built; the others were rejected on their properties, not on measurements.

| Option | Why not, or why |
|---|---|
| Raft or a primary with a lease | With two replicas, losing one loses the majority, and no alert is accepted. |
| Replicate rows, last writer wins by wall clock | A clock step could reopen a closed incident. The audit log would need a second mechanism. |
| Replicate rows with a merge function per table | Works, but the store has to know every table, and catching up means comparing all rows. |
| A grow-only set of events, folded by each subscriber | The store knows no domain rule. The audit log is the same data. Catching up compares one number per writer. |

## Details that were not obvious

**A writer is a process, not a replica.** With the replica's name as the writer, a replica restored
from a backup reuses sequence numbers that the other replica already holds with different content,
and the two silently diverge. A random writer identifier per process start removes that case. It
costs one position entry (about 13 bytes per message) for each start that wrote something.

**An old disk looks like a current one,** and a paused process looks like a running one from the
inside. So positions count only if the peer sent them after this replica began catching up: each
message has a number, and the peer echoes the last one it received. A loop that has not run for
900 ms starts a new catch-up, because the other replica stops waiting for an unresponsive peer after
about a second. `get_state()` checks the clock itself, since after a resume an API request can run
before the overdue timer.

**Sequences are assigned at commit, one commit at a time.** Assigning them in `append()` was the
first plan. A full disk would then leave a hole that no later event of that writer could cross.
Having one commit in flight also groups a burst of alerts into few syncs.

**The echo is the acknowledgment of a batch,** so it must not run ahead of the disk. The first
version echoed on receipt. Reading it again showed that two replicas sending batches to each other
over slow disks would retransmit at the speed of the round trip. The echo is now held back while a
batch is being stored.

**SQLite.** In WAL mode only `synchronous=FULL` syncs at commit. A process killed between the WAL
write and its sync leaves a transaction that its successor can read but a power loss can still take,
so opening the database checkpoints it before any position is reported. SQLite has no page
checksums, so each event carries a CRC-32.

## A refused alert outlived its close

In 100,000 simulated schedules, about a dozen brought a limit back after an acknowledged close. An
isolated replica stored an alert and answered 503. The sender repeated it at the other replica, and the
operator closed that incident. When the partition healed, the first replica still had an open duplicate
and limited the flood again. Each replica had followed the rules; the close simply could not name an
incident that it had never seen.

| Option | Verdict |
|---|---|
| Close the incident when answering 503 | If the opening was copied just before the partition, the repeated alert merges into it at the other replica, and this close would end an acknowledged incident |
| A close also closes every duplicate opened before it, by wall clock | A clock step could close a new incident |
| Record the refusal. Suspend the incident until the replicas meet, and close it if a covering incident has a close with a later logical time | Chosen. Only an incident that no sender was ever told about can be closed this way |

[Further kinds of duplicates](closing.md#duplicates) were found later.
After the change one of those seeds still failed. It restores old disks at both replicas and the
enforcer, so that no copy of the close is left.
