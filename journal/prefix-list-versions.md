# The version of the API's prefix list

The registers merge by prefix, but other members get one signed list, and keep the highest version. Its version was the time of the writer's latest register, so a replica that
[lacked changes](bug-stale-replica-reverts-prefix-list.md) won with any new one.

| Option | Verdict |
|---|---|
| Publish only with a quorum | A change must apply in a partition |
| Count the changes | An isolated replica with five changes beats a quorum with two |
| A version for every prefix in the list | Exact, but changes the chunks that earlier releases parse, and multiplies their size |
| Keep the time without a quorum, and only raise the revision | The replica with the quorum removes the unconfirmed change and the other adds it again, ten times a second |
| **That, with the unconfirmed changes in the publication** | Chosen. Replicas store each other's changes, so they converge over the neighbors |

The time of the latest register cannot show what a replica has, because a request's version can precede changes that were published already. A replica with a quorum therefore writes a marker register,
waits for its confirmation and publishes under its version. A marker follows the registers before it, so a replica that has it has the list's changes. A quorum without the marker
has lost registers, and stores the publication as its list. The marker is per manager, because one that an isolated replica writes must not vouch for another's publication.

A restored quorum looks complete, so a manager advances the time only 2 s after it has connected to another member. Until then it publishes like a replica without a quorum.

A publication of release 923a3717 has no marker. Another replica's is never adopted, because it may be stale. A replica of that release can still revert the list until one with a quorum corrects it,
and it removes a new replica's unconfirmed changes while only a neighbor connects them.

Four random runs of 100 s on real daemons mixed changes with kills, lost disks of one or all nodes, and both rotations, two of them with a neighbor of 923a3717. The neighbor's list, polled between the steps, never differed from the acknowledged changes.
