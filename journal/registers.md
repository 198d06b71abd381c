# Versioned registers with majority confirmation

## Problem

Eight of the twenty known ways to lose data had four causes: a change was ordered when a server processed it, four channels
replicated state, settings were keyed by incident identifiers that merge, and a change with one copy got a success status.
Each fix had added a threshold on a request's age. This entry covers the storage.

## Options

| Option | Verdict |
|---|---|
| A consensus log | Alerts and emergency stops must work without a majority, so a leaderless path would remain beside it. A timed-out request could still take effect after its successor |
| Causal versions only | "Alert at A, then close at B" and the reverse have the same causal history in a partition |
| Quorums over the existing log, versions at processing | A delayed copy still beats its retry's successors |
| Registers with quorum reads and writes, a version that the client's read fixes, and an unconfirmed fallback | Chosen |

An exhaustive model of one key, two managers and a witness found no violation for the chosen design when every command is
repeated until it is confirmed, even with a wrong clock. With versions at processing, a third of the histories violated the order.

## Protocol

- **Transfer.** A connection starts with 256 bucket digests (2 KiB), and each side then sends the buckets that differ. Sending the
  whole map would cost megabytes on each reconnection, and per-writer positions as in the event log cannot forget a replaced value.
- **One message type.** A message says whether it completes the sender's map, and echoes what the sender has merged and stored.
  A read and a write are both "wait for the echo of a later message", so neither names a key.
- **Reads need a majority.** N - W + 1 nodes were enough in the model, which had fixed members. A test of a removed manager showed the
  hole: it confirms a write with the enforcer, while the remaining manager, now one of two nodes, reads only itself.
- **Enforcers connect only to managers.** With five enforcers and two managers, an enforcer must read four nodes but reaches two. A
  manager therefore lists the nodes that it has read since the enforcer connected.
- **Signatures.** Managers sign each register with the member's key, and verify only what an enforcer sends and they lack. A MAC key
  would be lost with the only manager's disk, which is when the enforcer's copy is needed. [key-changes](key-changes.md) covers
  registers from before a key's retirement.
- **Upgrade.** A connected node of protocol revision 1 is not counted. Counting it would have made every change unconfirmed for the
  whole upgrade. The event log carries changes to it as before.

## Decisions

The plan was one register per requester, link and destination. That cannot express the documented rules: in manual mode, the
approval of a UDP limit would replace that of a SYN limit for the same host, and an approval of a new incident would lift the
revocation of an older one. So each decision has a key inside that group, and the group is the unit of conflict.

`DelayedRevocations` is gone, but [`DecisionKeeper` is not](#what-remains-beside-the-registers).
Because the rule for granting reads the keeper's file, a decision is confirmed only if that file or every manager has it too.
With three nodes a majority implies that. For the same reason an enforcer can still pass a lease decision to its managers.

## What remains beside the registers

The plan deleted all of these. Each was examined again once the registers ran.

| Part | Who needs it | Can go |
|---|---|---|
| `DecisionKeeper` and the enforcer's `decisions` file | A manager of 3ceab89 reads and confirms decisions only through it. It also holds other members' closes, which are no registers, and the rule for granting leases | Its relay, once 3ceab89 is unsupported |
| `DecisionLog` | The audit log, when the replica that accepted a decision fails before its record is stored. A manager of 3ceab89 also learns that decision from the record | No |
| `MergeIndex` | Other members' orders name merged identifiers, of any release, and a rule's annotation has none | With a change of the orders |
| Checkpoints | Findings, lease records and merges are only in the log. Without a checkpoint, a start reads all of it: 8.4 s for ten years | With a table for each of the three |
| Stored aggregates | A replica of 3ceab89 withdraws the leases of an aggregate that it lacks. Clients and other members hold their identifiers, and a restart cannot derive them, because they depend on which hosts were flooded or refused | Not while an alert's reply can name one |
| Incident events with register copies | The audit log, and a replica of 3ceab89 | The copies, once 3ceab89 is unsupported |
| `EventImporter`, and the identifiers and rules per vector of 0.3.0 | Stored data, and the rules in force during a direct upgrade | No |
| The fields `replaces_leases` and `supports_targets` | Written for 3ceab89, which reads them | Once it is unsupported |

## Checks

`RegisterHistoryTest` plays 300 random histories of 300 steps on the production replicas, for each of six member sizes from 1+1 to
2+5 (managers + enforcers): three keys, concurrent operators, delayed and repeated requests, partitions, restarts, full disks, clocks an hour off, and one lost or old
disk at a time. A read with a quorum must see every write confirmed before it, and all disks must converge. It found no fault in
the implementation, so we checked that it can:

| Mutation | Sizes that fail, of six |
|---|---|
| No catch-up | 5 |
| Catch-up from one node | 2 |
| Acknowledgment before the disk write | 3 |
| A manager vouches for nodes that it read before the receiver connected | 1 |

Not covered: changes of membership, and a connection whose end one side notices late. With five or more nodes, a node that
acknowledges a write and then loses its disk and catches up, all within the writer's 2 s, could be counted although it lacks the write.

An outside checker also recorded 20 histories on real daemons, each with 8 networks and 240 s of faults: 970 faults and 5,408 changes in all. Eighteen had no
violation. In one, a lease returned under a merged identifier after its approval, which is documented, but which the checker does not allow. In the
other, [an opening's audit record was lost](open-bugs.md). Earlier histories found a discovered lease that lingered, and an approval 61 s after its flood.
In 17 others, an overloaded host stalled the probes, which then reported gaps that no injected fault explained.

## Cost

Lab members with two managers and one enforcer, all on three cores and one disk of a shared host with a load average near 100. Medians in
milliseconds of three alternating runs, so the spread is mostly the disk's:

| Request | 3ceab89 | With registers |
|---|---|---|
| Read an incident (200 a run) | 2.0, 2.1, 2.3 | 2.5, 3.2, 2.9 |
| Set its rate (200) | 27, 41, 39 | 51, 44, 48 |
| Revoke a lease (100) | 34, 38, 31 | 46, 51, 54 |
| Set the rate, other manager dead (100) | 22, 23, 7 | 31, 22, 21 |
| Set the rate, other manager just paused (3) | 2,241, 2,130, 2,068 | 2,167, 2,046, 2,243 |

A read adds a round trip. In this measurement, a change had a second transaction at each manager, for the register beside the audit record. The quorum
alone needs one round trip and one disk write with any one node failed (`AnyOneFailedNodeOrDiskDelaysNoConfirmation`), but the reply
still waits up to 2 s for a paused manager to store the audit record.

No change is refused for lack of a quorum. It gets 503 `unconfirmed` instead of 200 while one of two nodes is down, while two of three
are, and while one of three is down and another has restarted since (`test_quorum.py`). The last case lasts until the first node returns.

## Slow disks

With 500 ms per sync, an alert was answered after 4.6 to 9.5 s, and a close got 503 after up to 9 s, although the limits took 0.15 s. A commit has
four syncs, the event and the registers had a transaction each, and the reply waited for both.

| Change | Effect |
|---|---|
| The registers join the event log's commit | One transaction per change at its replica, instead of two |
| The enforcer's registers use a WAL | One sync instead of four. That file needs no backup |
| An alert is answered after 2.5 s, with the copies that it has | No disk delays its sender further |
| A write waits up to 10 s for the local disk | Other replies wait for the audit record anyway, and were unconfirmed although the copies existed by then |

With all four, in one run of `bifrost-bench congestion --cases slow_sync --networks 6 --incidents 12` on a shared host, the 12 alerts were answered after
2.5 s, unconfirmed. The 12 closes were confirmed after 4.7 to 6.9 s: each waits for a running commit, its own, and the other replica's audit record.

### One sync per commit

An incident makes about 50 commits at the managers of 40 networks, so four syncs each could not reach the target of 48.

| Option | Verdict |
|---|---|
| A log of our own beside SQLite, applied later | A backup would lack its content, and a lone incident would pay for both writes |
| A WAL with an unsynced checkpoint after each commit, and a reader that prevents its reset | The database file alone would stay complete. But SQLite then takes unsynced pages for durable, at a close and after a failed sync |
| **A WAL that other processes can read** | Chosen. The manual's backup reads it |

The earlier objections to a WAL were a [copy of `events.sqlite` alone](bug-backup-omits-wal.md), which the manual no longer describes, and the shared
memory file on a full disk. The manager now opens the database exclusively in that case, and tries again with each write. The test of the copy became one
of the manual's backup. Records that no reply waits for also wait 100 ms to share a commit; [pushed-counts.md](pushed-counts.md#measurements) has the counts.
With a rollback journal, `synchronous = NORMAL` saves one only with a persistent journal, and leaves a torn journal to a checksum of every 200th byte.

## A write error that precedes a request

A node's last write error ended a request's wait at once, so a close that was repeated just after the disk was freed got 503, and was stored
250 ms later. An error now counts 400 ms after the request, when the node has retried. Only a change that cannot be confirmed pays that delay.
Retrying on each request would be exact, but needs the number of the failed attempt on the wire, and lets requests drive writes to a failing disk.

## Reads without the enforcer

An incident's first 3 s cost the enforcers twice the CPU time of 3ceab89. I suspected their new files. With 14 networks, they received 81 messages instead of 10 and
synced 19 times instead of 12: each of the lab's polls of the API was a read of all nodes. Two managers are a majority without the enforcer, so a read now asks it
only if they are not, or after 50 ms. A read beside a manager that has just frozen takes that much longer. The enforcers then received 13 messages, and took
11 ms, against 34 before and 19 for 3ceab89 (one run each on a busy host).

## Audit records of confirmed changes

A history on real daemons lost an opening's record: the only manager that had it lost its disk, and the enforcer restored the registers. Settings and the
close's actor had the same flaw. Lease decisions did not, because `DecisionLog` writes them again.

| Option | Verdict |
|---|---|
| A register for each record until two managers have it | Also keeps superseded settings, but a member with one manager would keep all of them, and each needs a signature and a tombstone |
| **Rebuild the record from the change's register** | Chosen. Settings gained an `actor` |

Only the roster's first manager writes, and only while the history is current, so two replicas write no duplicates. Registers from before the log's
checkpoint are skipped, because a start does not read all events of that time. A restored close follows the one that a replica logs for its findings.
