# Many incidents on one probe

## Problem

[Twenty incidents saturated a probe with 512 links](bug-incidents-saturate-probe-with-many-links.md). The target was 200, each named within 10 s of its alert.

The workload has one member, whose probe splits one `af_packet` input into 512 edge links. They carry 2,000 packets/s of ordinary traffic toward the victims. One link
carries 20,000 packets/s of NTP replies, divided among the victims, and all alerts arrive within 2 s. The daemons had 4 or 8 cores of a shared 32-core VM.

## Wrong guess

The design review expected the search per link to dominate, and proposed threads for it. The profile of 20 incidents showed otherwise:

| Part of the probe's time | Share |
|---|---|
| Ticks, mostly the empty slices of 19,000 watches | 39% |
| Sample requests, mostly the start of their watches | 37% |
| Lookups | 19%, of which the search was 3 |

So the search stayed on the event loop, in slices. A search thread would have gained 3%, and needed a lock on every open bucket. One hash for all links needs a key that they share, and a
requester could then find false matches on one link without a trial on the others.

## Changes

Each row adds to the one before, and lists all its runs. Some ran under a profiler.

| Change | 20 incidents: named within 10 s; the last | 200 incidents: named within 10 s |
|---|---|---|
| None (01416e2c) | 15 and 16; 12 s | 4 |
| One decoding per lookup, a queue of searches, and no work per slice for a watch without packets | | 0 |
| At most 1,024 sample requests in flight, and no visit of all pending links per response | 20; 1.2 s | 50, 43 |
| Source-keyed watches without a rebuilt index, their requests in that window, and a later start of quiet watches | | 149, 123 |
| No eager start of watches while the loop is saturated | 20; 1.4 s | 148, 154 |
| An idle watch's report reads only its last seconds, and the bitmap for small filters | 20; 1.2 s | 194, 192, 145, 190, 154 |

The VM's other load varied, and single runs differ by a quarter. With 100 incidents, 923a3717 named none in 20 s, and the last row names all in 4.9 s.

Up to two victims per run stay unnamed. In the one run that was examined, they had only 60 to 65 packets/s and were `within_budget`.

The first change alone made 200 incidents worse. More responses reached the manager, which spent 72% of its time checking after each one whether all pending probes were slow.

The window matters most. A backlog in the socket delays every request and ends in timeouts, while a backlog in the manager only paces the incidents, whose next round waits for the last.

The simulator's histories of 62 schedules in eight families are the same byte for byte before and after these changes.

## Packet input

An input of up to 500,000 `link_rate_pps` runs on the event loop, so it waits for every callback. During an upload of 250,000 packets, the loop of 923a3717 responded in 0.87 s at the median,
and named no incident in 20 s. Now that is 6 ms, at most 72 ms, and the incident is named in 0.2 s. During 200 incidents it is 36 to 67 ms, and at most 0.5 s.

In a lab of 100 networks and 100 incidents on 8 cores, the probe with the most memory used 5 to 6% of a core before and after, and no packet was more than 0.21 s late. Its lateness there is a wait for a CPU.

## Small filters

An upload still tests 250,000 packets against about 9 buckets on each of 512 links. A quiet link's filter has a few packets, and much of it lies in the last 64 bytes, where the vector comparison does not apply.
Matching took 54% of the probe's time, and hashing 5%. A bitmap of such a filter's fingerprints now rejects nearly every miss. Before that, the upload took over 20 s. It now takes 8.7 s, and is complete.

## The lookup budget

The manual promised 5.5 MB per probe in 5 s, but the budget was per link. One such budget per probe would admit 17 batches of 65 kB a second, so a hub could not serve 1,000 incidents in 10 s. The links of a probe now share
the sum of their budgets, and a message is charged once. The promise stays, and the excess is a known issue.

## What stands in the way

An incident's first round needs about 1,500 requests to this probe. At an estimated 2.5 µs each for the message and ten cache misses, 200 need 0.8 s. The probe takes about 38 µs per response, including its ticks (13.4 s for
356,000). No function has over 6% of that profile. Consecutive requests go to different links, so each finds that link's tables, maps and recorders outside the cache. The manager is 70% busy too.

The next step is fewer requests: one sample request for all links of a probe, and no watch on a link without the victim's traffic. Both change the protocol or the answers.

## Two regressions of the window

A tester (a model) found both, on probes with many links and round trips of 0.4 to 1.2 s.

- Rounds do not await a slow probe, so its queue grew without bound, and stale requests hid a new entry for over 40 s. Waiting requests now expire (`LaterRoundsExpireBeforeFirstRounds`).
- A fixed window left a distant probe idle: 60 alerts on 256 links at 0.8 s took 14 s, against 3.7 s without a window. It now grows with the shortest round trip (`WindowFollowsTheShortestRoundTrip`).
