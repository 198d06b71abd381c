# Revocations and closes under lost disks, full disks and slow processes

## Problem

Operators found five faults in 0.3.0.

| Fault | Cause |
|---|---|
| A revoked rule returned after a manager and the enforcer restarted with empty disks while the other manager was down | A manager granted leases 2 s after its start, whether or not it had caught up |
| With a full disk, a revocation got 500 and the rule stayed | A decision reached the enforcer only through the event log |
| A lone restarted replica let its limits expire | It could not know whether its stored incidents had been closed |
| `history` was `current` at a partitioned replica | The flag meant "has caught up once" |
| Managers that ran 5 ms in every 900 installed nothing | Probably the 900 ms pause threshold: each pause began a catch-up, during which orders were `busy`. We did not replay 0.3.0 to confirm this |

## Who may grant a lease

| Option | Verdict |
|---|---|
| Only a manager that has met another replica since its start | One dead replica and one restart would stop all new limits |
| A restarted node has no vote until it has caught up from a running one | Detects old disks too. But after a reboot of a host with one manager and the enforcer, nothing is limited while the other manager is down |
| Two intact disks of three are a quorum, and the enforcer checks it | Chosen. It misses two old backups restored at once while the third node is down |

The check is in the enforcer, so a manager that catches up after a pause no longer holds orders. Without a
quorum, a new lease awaits approval instead of being refused: a member that has really lost two disks can still
limit a flood by hand.

A quiet member's manager has no events, which looks like a lost disk. The enforcer's file therefore records
whether it ever granted a lease; before that there is nothing to revoke.

A decision is applied before it is stored, so it cannot take its order from the log's Lamport clock. That clock
was wrong anyway: a wiped replica's revocation sorted before an older approval. The order is now the wall time
in milliseconds, raised above every known decision.

## History

A replica acknowledges alone after 2 s, so the other one must doubt itself sooner: after 1.5 s without a
heartbeat reply, or behind. The first version used the overload allowance in place of the reply's age. That
reaches 0.7 s when timers are 21 ms late, so every busy machine would have been stale.

## Slow managers

Real processes in the lab, two members, six trials each, at a load average near 20. Time to the rule:

| Slow processes | Schedule | Seconds |
|---|---|---|
| Both ingress managers | 5 ms in 900, order after the query | 2.0 to 2.7 |
| The same | 5 ms in 900, order with the query | 0.2 to 1.8 |
| The same, for a second flood on a new link | 1 ms in 950 | 4.6 to 9.3 |
| Both of the victim's managers | 5 ms in 900, order after the query | 2.7 to 4.4 |
| The same | 5 ms in 1,900, longer than the pause threshold | 3.9 to 5.6, and once 21.5 |
| The driver only, for a second flood (four trials) | 5 ms in 900 | 0.3 to 0.4, after the takeover |

Drivers report their scheduling delay. A standby compares it with its own, because an absolute threshold would
move incidents back and forth on an overloaded machine.

## Two snapshots cannot be detected

The requester is a third witness: its orders name the latest revocation that it was told of, and an enforcer that lacks it holds
that requester's new leases. A requester that lies delays only its own limits. Without that witness, a fix costs availability.

Let the enforcer E and manager A be restored from snapshots taken before a revocation, while manager B, which has it, is down, and
let the requester not report it. Compare a history without the revocation, in which E and A lost power at the time of the snapshots
and B is down. Every disk that runs and every message is the same in both, so E and A act the same. In the second history they must grant the
lease, or one reboot of a router during one manager's outage would stop all limits. So they grant it in the first. Majority
confirmation does not help, because two of three disks are old. The revocation returns with B
(`SnapshotTest.RevocationThatTheRequesterLacksReturnsWithTheThirdNode`), and until then neither node confirms a change.

That proves only that E and A cannot give both answers. Holding new leases until they have caught up would be safe, at the cost of that outage.
The lease's own state cannot help: whatever E or A signed or stored is restored with them, and a requester that lies discards what it was sent.

| Bound | Why |
|---|---|
| It takes three faults at once | Two restores below the file system, since a copied file has another inode, and the third node's outage |
| It ends when B connects | B's decisions precede its first command |
| It spares an honest requester's incident | Its orders name the revocation once a status round has reported it |
| Another incident of that requester gains at most `revocation_hold_s` | After that it needs no approval anyway |
| The lease passes every other check | It needs new evidence, is audited, and can be revoked again |

The member's probes could be a further witness, independent of the requester, because a new lease needs its link's probe. That is not built.

## Restores and saved rulesets

A requester's report of a revocation that every node lacked made the lease manual, but an approval in the restored backup
satisfied that. The approval must now be later than the reported revocation.

A router that loaded a saved ruleset 127 s after a lift revived its lease. Storing the closes of incidents that had a lease missed
lifts, and closes after a restart. [Absolute expiries and stored lease ends](nftables.md#saved-rulesets) cover both.

## Delayed revocations

`lease revoke --all` timed out at a paused replica, was repeated at the other, and on resumption revoked a later incident's lease.
The first fix compared the socket's age with the later decisions that the replica could learn within 3 s. It needed a second
fix for approvals at the same replica, and failed at an isolated one, which dated the revocation by its processing. A
[version](registers.md) that the request carries removed all three cases.
