# An RTR client without librtr

## Problem

Testers showed four faults in librtr 0.8, the version of Debian 12: [failover works once](bug-second-rpki-cache-used-once.md),
[an interrupted transfer blocks all later ones](bug-interrupted-rtr-transfer.md), [a bad length aborts the process](bug-rtr-prefix-length-aborts.md), and
[a silent cache is noticed after two minutes](bug-silent-rpki-cache.md). The client already had [three workarounds](published-prefixes.md#librtr-08), which wrote to the library's private fields.

## Options

| Option | Assessment |
|---|---|
| One librtr manager per cache, created again after each failure | Not built. It cures the first two faults. The abort needs a parser in front of the library's socket, and the timeout is a constant |
| A later librtr | Not in Debian 12 |
| **The protocol on the manager's event loop** | Chosen. A router needs eight PDU types, and only prefixes have content. It runs on simulated time in tests, and has a fuzz target |

The manager stays connected to every cache, so a failover is a choice between tables and has no state of its own. The table of a transfer is built on the
background thread. Version 1 and version 0 alternate until a cache answers, because an old cache may close the connection without an error report.
A repeated announcement or the withdrawal of an unknown record changes nothing, where RFC 8210 would end the session. The client sends no Error Report, and logs the reason instead.

## Measurements

`bench/published_prefixes.py` with 1,000,000 ROAs and one cache, in three alternating runs on an idle machine:

| | librtr (923a3717) | Own client |
|---|---|---|
| A hosting manager's memory with the ROAs alone | 236 MiB | 144 MiB |
| Publishing the whole list | 2.39 to 2.49 s | 2.34 to 2.56 s |
| CPU time of the whole machine, StayRTR and an ingest benchmark included | 82 to 92 s | 112 to 118 s |

The last row is not explained. A Serial Query costs StayRTR under 10 ms, and with 200,000 ROAs on three cores, the managers used no more than before and StayRTR 4 s instead of 3.
