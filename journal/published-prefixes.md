# Prefixes that a member publishes

## Problem

A transit ISP's engineer counted 85 commands and 42 hand-offs to add one customer's prefix at 40 members, and that customer's flood passed
until they were done. A prefix is authority: whoever has it can limit traffic to it in every other network. So the step that had to go,
the signers' review, needed a replacement that each host can check by itself.

## Who authorizes a provider

| Option | Verdict |
|---|---|
| The member names the origin, and the host checks that origin's ROA | Any member could claim any prefix that has a ROA |
| The host's own BGP table, as in FlowSpec validation | The best path may lead through another provider, and a path can be forged |
| ASPA | The right object, but librtr 0.8 does not read it |
| **A ROA for the provider's ASN** | Chosen. It exists today, and only the holder can create or delete it. It also lets the provider originate the prefix |
| **`customer_asns` in the roster** | Chosen too, for customers who will not do that. One review per customer instead of one per prefix |

A publication therefore has no origins: the host tries the ASNs that the roster allows. `grants` cover space without ROAs. Both fields
change the signed roster, which 3ceab89 then refuses. They are appended to the canonical form only if present, so other rosters keep their hash.

My first design treated a published prefix like a listed one. A member could then have published the two halves of a shared prefix, held the
longest prefix alone, and skipped the approval for shared prefixes. Now a publication inside the member's listed prefixes adds nothing, and
only a ROA for its own ASN lets it win by length.

## Transfer

| Option | Verdict |
|---|---|
| One signed list | 3.5 MB per change at 1,000,000 prefixes, and larger lists exceed a frame |
| A signed log of changes | Smallest changes, but needs snapshots, and two replicas would fork it |
| One signature per prefix | 64 MB of signatures, and a withdrawal needs a tombstone for good |
| **A signed list of chunk hashes, with content-defined chunks** | Chosen. 36 to 50 kB per change at that size, and one version to compare |

Most of those bytes are the 1,000 hashes; a second level would remove them, and was not worth its code. Publications are pushed whole
instead of offered by version, because a signed version cannot be a lie. Routers with the same routes share their chunks.
Without a publication a manager has no file, timer or message, and a query pays one null check.

A relay used to reject a query for a prefix that it did not know. One transit member without an RPKI cache would then have cut off everyone
behind it. It now forwards such a query and refuses only its own part, but only if the origin has published something that it finds invalid.

## Several writers

The API's list is in the registers: the latest complete list in parts, and one register per changed prefix. The last writer of a whole
list would lose a confirmed change of the other replica. A replica without a quorum applies only its newer changes to the current publication.

BMP has one source per router. One source for all routers needs to know when every router's table is complete, and one per replica leaves a dead replica's
routes in force. BMP has no end marker for a whole table, so earlier prefixes are kept until none has been announced again for 10 s.

A lost session or cache withdraws nothing at first, since a flood can cause both. The ROAs are stored, because a restarted manager would otherwise end
every such lease before its cache had answered.

## librtr 0.8

Superseded by [an own client](rtr-client.md).

- Its status callback misses the end of every update after the first, so the client wraps the socket's own callback.
- Its connect uses `select()`, which overflows above descriptor 1023. The client passes it a connected socket.
- Debian's build prints each state change to `stderr`. The stream is replaced by one that logs those lines at the debug level.

## Probes

A probe gets the prefixes in one message and indexes all of them, and there may be 15,000 probes. They need no exact list, because they grant nothing, so beyond
16,384 per family they get a cover. The benchmark and a review then found four faults:

| Fault | Fix | Effect |
|---|---|---|
| The index set one bit per /24 or /48 of every prefix, up to 65,536 times each | Merge the ranges first | A probe's CPU time for the full list fell from 2.0 to 2.8 s to 0.15 to 0.42 s |
| The detector measured every own prefix in every tick | Bisect the sorted prefixes by their traffic | Not measured alone |
| Each new prefix restarted the learning period of all unlearned ones | It waits for the next period | A ceiling within 10 s under any churn |
| Pushed counts ended with a new roster, but not with a withdrawal | Check the subscriptions on each change | Found by reading another change's hook |

Each member's key publication also rebuilt the roster and parsed every CA, which is quadratic for a manager with an empty disk. One message now makes one change.

## Measurements

[performance.md](../docs/performance.md#published-prefixes) has the figures. A change costs each host 0.3 to 0.5 s of CPU at 1,000,000 prefixes, on a background thread:
it decodes and validates the changed member's whole list, mostly in binary searches. Caching a verdict per chunk would remove most of that. Of the 237 MiB with ROAs
alone, 28 MB are our table; I did not separate librtr's trie from what the allocator keeps. I did not run 1,000 publishing members on real daemons.

The BMP and publication fuzzers each ran for 4 minutes under ASan and UBSan without a finding. Disabling the version comparison or the maximum length fails the unit tests.

## A manager that is catching up

A replica with an empty disk ended its member's limits for published prefixes, because it took a missing prefix for a withdrawn one. A checker (a model) saw the gap, 0.2 s
while the victim was reachable. An old disk cannot be recognized, so after every start a missing prefix now gives the transient refusal `unavailable`, and ends nothing.
Ending only leases whose authority this process had seen would need no timer, but a prefix that was withdrawn during the downtime would then keep its limit until the expiry.
