# Many links on one probe

One process per link cost 2 threads, a sync per second, and a connection to each manager. 15,000 links need 30,000 threads that way.

Each link keeps its own `ProbeService` and `DigestStore`, so gaps, ceilings and false-match trials stay per link, and no code that draws
conclusions knows about sharing. What costs per process is shared:

| Resource | Shared by | Rejected |
|---|---|---|
| Connection | `Envelope.link`, which is empty for the link named like the probe, so a single-link probe is unchanged on the wire | A certificate and connection per link |
| Digests on disk | One segment log and one sync. A record names its link, and has format version 3 so that an earlier program skips it | A directory per link: 512 syncs a second |
| Ceilings and profiles | Rows of one SQLite database, with one checkpoint every 5 s on the disk thread | Files per link, with two syncs each. No sync at all: a power loss lost the profiles |
| Filters | One per link, direction and bucket | One for all links, keyed by link: a flooded link would add false matches to the others and evict them |

## A LAG

The manager's probe pool merges the members' responses, so nothing above it knows about LAGs. A probe normally omits a direction without a
match. A member must report it, because its trials count toward the expected false matches. Adding the members' ceilings would add
their margins too, so the sum keeps only one.
