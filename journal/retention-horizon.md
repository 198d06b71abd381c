# The retention horizon

**Problem:** An expired identifier is deleted with tombstones, of which the store keeps 65,536. After that, nothing distinguished a deleted
opening from one that had not arrived. A replay, a replica that copies the whole log, and a node with an old disk could each restore it
without its close. With 51,200 alerts, one restart reopened 10 identifiers.

| Option | Result |
|---|---|
| Keep all tombstones | Memory and disk grow by two or more registers per alerted host, for good |
| Evict an opening's tombstone last | Needed, but an old disk has only the opening |
| The store rejects absent keys below its oldest tombstone | An empty node would reject old registers that are live, such as the prefix list |
| Skip old events in the importer | Needed for disks without a horizon, but it covers only replays |
| A time before which every identifier has expired | One incident that stays open for months holds it back |
| **That time, with the retained identifiers as exceptions** | Chosen. The catalog remains a function of the registers |

The horizon follows the newest tombstone of an identifier, at most every 5 s. Its writer first reads a quorum, and stays 15 s behind
that read, so every confirmed opening is either expired or listed. An opening counts with the later of its version and its wall time,
because a client may choose an old version.

While a replica may be ahead, the horizon [stays behind the newest 32,768 tombstones](bug-horizon-deletes-open-incident.md).

**Limit:** An opening that was never confirmed, and that no quorum saw while later identifiers expired and left that many tombstones, counts as expired.
