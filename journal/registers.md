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
  would be lost with the only manager's disk, which is when the enforcer's copy is needed. An enforcer's copy of a register
  from before a key's retirement is ignored.
- **Upgrade.** A connected node of protocol revision 1 is not counted. Counting it would have made every change unconfirmed for the
  whole upgrade. The event log carries changes to it as before.

## Decisions

The plan was one register per requester, link and destination. That cannot express the documented rules: in manual mode, the
approval of a UDP limit would replace that of a SYN limit for the same host, and an approval of a new incident would lift the
revocation of an older one. So each decision has a key inside that group, and the group is the unit of conflict.

`DelayedRevocations` is gone. Three classes that the plan would have deleted remain:

| Class | Why |
|---|---|
| `DecisionKeeper` | A manager of revision 1 reads and confirms decisions only through it. It also holds the rule for granting leases and other members' closes |
| `DecisionLog` | It writes the audit record of a decision whose replica failed first |
| `MergeIndex` | Other members' orders still name merged identifiers |

Because the rule for granting reads the keeper's file, a decision is confirmed only if that file or every manager has it too.
With three nodes a majority implies that. For the same reason an enforcer can still pass a lease decision to its managers.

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

A read adds a round trip. A change adds a second transaction at each manager, for the register beside the audit record. The quorum
alone needs one round trip and one disk write with any one node failed (`AnyOneFailedNodeOrDiskDelaysNoConfirmation`), but the reply
still waits up to 2 s for a paused manager to store the audit record.

No change is refused for lack of a quorum. It gets 503 `unconfirmed` instead of 200 while one of two nodes is down, while two of three
are, and while one of three is down and another has restarted since (`test_quorum.py`). The last case lasts until the first node returns.
