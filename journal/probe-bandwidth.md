# Bounding a probe's control traffic

## Problem

During a site cut at 1,000 networks, a core link's probe received 12.8 Mbit/s against a target of 10
([scale.md](scale.md#rounds-that-cannot-succeed)). Each driver backs off by itself, and none knows how
many incidents share a link. Only the probe's managers do.

## Options

| Option | Assessment |
|---|---|
| More backoff in drivers | Not built. It bounds nothing, because the sum grows with the incidents |
| A token bucket that delays lookups | Not built. The first rounds bring up to 4.5 MB at once. A bucket that holds 10 Mbit/s over 4.5 s either delays them by over 3 s or has a refill rate under 3 Mbit/s |
| `busy` for the whole member | Not built. One core link would hide every entry of a hub |
| A subset of the samples | Not built. It needs an index mapping for each probe |
| A sliding window, and `busy` for the one link | Chosen. A burst can use the whole window at once, and paths are reconstructed across an unknown link already |

Replicas do not exchange their counts, so each connected one gets an equal share. Two replicas that are
cut off from each other but both reach the probe can together send twice the budget. Ad hoc traces are
exempt: the trace benchmark sends a probe 74 to 88 Mbit/s by design.

## Checks

In `bifrost-simulate`, 100 incidents on 40 networks and 60 on 8 networks both exhausted some budgets, and
neither broke a promise. One of three full-size labs on 32 cores logged two refusals, and passed.
The site cut was not repeated on hosts.

The bound has a price. A link that is the entry of more floods than fit in a window is named later for
some of them. I did not measure that case.
