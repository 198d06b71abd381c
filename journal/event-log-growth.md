# The cost of a long event log

## Problem

The event log is also the audit log, and is never pruned. It had been tested with 3,000 small events.
`bifrost-bench history` writes the log of a member with 100 incidents and 300 hosted leases a day and a
manager restart each week. It then starts a manager on it, searches it, and copies it to an empty replica
over TLS on loopback. Both replicas share one loop and one disk thread. The machine had 32 cores and a load
average of 30 to 240, so the times are high and noisy.

## What the measurement found

The expected problems were start-up time and memory. Those are linear. Four other things were wrong.

| Fault | Before | Fix | After |
|---|---|---|---|
| Each batch of 512 events read 512 events of every writer, so a catch-up was quadratic | One year: 35.0, 35.3, 34.6 s. Ten years: unfinished after 300 s | Visit the writers by their first logical time, and stop at the first that starts after the batch | 11.8, 13.3, 9.4 s. Ten years: 119, 131, 146 s |
| A batch was bounded by count only. A close holds up to 256 KiB, and a message 8 MiB | 500 incidents with 1,000 entries each: unfinished after 20 s, because the same batch is refused each time | Also end a batch after 1 MiB | 1.6 s, in one run |
| An audit search held the disk thread, and so delayed every alert's acknowledgment | One year: 680, 781, 682 ms | Search in steps of 1,024 events | 4.8, 4.7, 5.2 ms. The search itself went from 0.68-0.78 s to 0.77-0.95 s |
| A replica held all orders while it caught up, and its neighbors kept choosing it | In a unit test with a 12 s catch-up, no limit until its end | Answer `busy` after 0.5 s, as a failure that the neighbor can read | A limit within 1 s |

The one-year runs of the two versions alternated. The last fault would have let every hosted lease expire
during a catch-up of over 60 s, although the other replica was healthy.

## What was left

A start reads every event, at 4 to 8 µs each. Each closed incident keeps about 850 bytes in memory, so that
its identifier stays valid. A profile of the first version had the CRC-32 as its largest item, at 20%.

| Option | Verdict |
|---|---|
| Delete old events | Loses audit records, and a replica with an old disk could reopen an incident whose close is gone |
| Store a snapshot of the folded state | Would make a start independent of the history, but adds a second stored format for every subscriber. Not worth it for 2 s a year while another replica serves |
| A faster CRC-32 | Needs another library, for at most a fifth of the time |

A member with a single replica has 40 s to restart it before its own leases can expire. At this volume it
reaches that after 15 to 20 years.

## A checkpoint

A snapshot of the folded state was rejected above for its formats. A checkpoint avoids them: it holds copies of the
old events that still matter (open incidents and operators' decisions), and each writer's position. A start replays
it and the last 50,000 events. A trigger deletes it when an older event arrives, also under an earlier release.
SQLite row ids were considered as the boundary, but `VACUUM` may renumber them. The catalog keeps 10,000 closed records.

Old and new alternated on a loaded machine; three runs for one year, one for ten.

| | One year, before | After | Ten years, before | After |
|---|---|---|---|---|
| Start | 1.24 to 1.58 s | 0.12 to 0.19 s | 17.8 s | 0.14 s |
| Start that builds the first checkpoint | | 0.59 to 0.89 s | | 8.4 s |
| Heap | 76 MB | 24 MB | 460 MB | 25 MB |
| Catch-up of an empty replica | 7.0 to 8.3 s | 8.1 to 9.1 s | 113 s | 108 s |

The checkpoint advances only at a start, so one start also reads the events of the previous run. The file, a
catch-up and an audit search still grow, because they carry the audit records.

## Figures of 0.4.0

`bifrost-bench history --incidents N` stores 100 incidents and 300 hosted leases a day; no record is ever deleted. Three
runs for one year and one for ten, on a loaded machine with the database in the page cache:

| Measurement | One year | Ten years |
|---|---|---|
| Database size | 161 MB | 1.6 GB |
| Manager start | 0.12 to 0.19 s | 0.14 s |
| First start, without a checkpoint | 0.6 to 0.9 s | 8.4 s |
| Heap after the start | 24 MB | 25 MB |
| Catch-up of a replica with an empty disk | 8 to 9 s | 108 s |
| Audit search for the oldest incident | 0.6 to 0.8 s | 8.5 s |

## An archive

| Option | Verdict |
|---|---|
| Compressed blocks in the same database | Atomic, but the one file still grows, and each backup copies all of it |
| Files that an operator may remove, and a checkpoint for empty replicas | The only true bound, but a new replica would lack audit records. Not built |
| Immutable compressed files that every scan merges with the database | Chosen. Replication and the API do not change |

A file holds 1 MiB of one writer's consecutive events, so its name determines its content. It is synced before the
transaction that lists it and deletes its rows. The first version archived two files per write. A writer with a slow
logical clock then always had the oldest event and small files, and the database never shrank. The limit is now in bytes.

The benchmark's findings and rates are now random, because identical ones would compress to nothing. Three alternating
runs for one year and one for ten, on a loaded machine; the ten-year figures in parentheses are from a later, quieter run.

| | One year, before | After | Ten years, before | After |
|---|---|---|---|---|
| Database | 161 MB | 12 MB | 1,615 MB | 12 MB |
| Archive | | 50 MB | | 528 MB |
| Start | 0.15 to 0.20 s | 0.20 to 0.25 s | 0.18 s | 0.28 s (0.16) |
| Heap | 24 MB | 28 MB | 25 MB | 28 MB |
| Search for the oldest incident | 0.82 to 0.90 s | 0.51 to 0.71 s | 8.6 s | 7.4 s (4.3) |
| Catch-up of an empty replica | 9.7 to 11.6 s | 11.1 to 13.2 s | 107 s | 144 s (103) |

The archive, a search of all of it and a catch-up remain linear in the number of audit records.

## A search by time

`bifrost-bench lists` took 1.9 s for the audit log of one old day, because the scan parsed every later event. The log is ordered by logical time, which is no
bound on a record's time: a restored record is written long after its change, and a clock can have been ahead.

| Option | Verdict |
|---|---|
| Start the scan at the logical time of `until`, plus a margin | Loses those records |
| A table of the last logical time per hour | A release that lacks it could write events without it, and nothing would show that |
| **The earliest record time of each archive file** | Chosen. Files never change, and a missing row only causes one read of its file |

The search now takes 56 ms at the median, and 0.5 s at most (one run of 15 requests on a busy host). One restored record makes the searches for its day start
at its file. A search with `destination` still reads all earlier and later openings.
