# Orders carry the version of their settings

**Problem:** A replica that is cut off from its member's other nodes keeps driving, so that a partition ends no limit. It lacks the changes
that the others confirm, and undid a lift every 2 s.

| Option | Result |
|---|---|
| A driver without a quorum yields | A member's only remaining manager would place no limit |
| A lease's tombstone keeps the version of its withdrawal | Misses a lift before the first lease, another filter, and a fallback |
| The ingress rejects every lower version | After a restore from backups, it would reject all replicas for good |
| A hash of the settings instead of a version | A replica that restarts with an unconfirmed change would be rejected by its own earlier hash |
| **Per destination, a version with a quorum rejects lower ones without** | Chosen |

The version is that of the newest override, rate or close around the destination. Without a quorum, the replica's own changes do not
count, because they prove no knowledge of the others'. Its opening does count, so that a new alert is never blocked.

The enforcer holds the versions, because two drivers may reach different managers. Queries carry them too while a replica is missing,
so a member knows of a lift before it has a lease. An outdated order still extends an existing lease unchanged: the limits then outlast
the failure of the current replica. An outdated driver orders no fallback, since it cannot know why the entry was refused.

A [missed rate](bug-missed-rate-blocks-limits.md) blocks no new lease, and a replica with a quorum also [reports its lifts](bug-later-opening-overrules-lift.md).

**Limits:** A member of an earlier release ignores the version. A restarted enforcer learns it again from its managers or the next query. The versions
are wall times, so a rate, pin or close whose `ETag` precedes a change of the same kind that the partitioned replica has goes unnoticed until the next change.
An incident that the partitioned replica opens after a lift overrules it once the other replica has failed. To reject that too, a member would have to know whether the lift's
incident is still open; otherwise a member's last manager could place no limit for a new alert.
