# Timelines, volumes and notes

## Problem

A post-mortem needs the times of naming and limiting, also at other members, and the volume. The findings had only the latest state, and the stored
chart keeps each interval's peak, so its integral overstates a pulsed flood. Fewer writes were a goal at the same time.

## Where the times come from

| Option | Verdict |
|---|---|
| An event per transition | Exact, but a write per name and per limit, at the moment when the disk is busiest |
| Compare consecutive snapshots in the log | No new state, but after ten writes a time is up to 30 s late, and it depends on how often findings are stored |
| The driver stamps transitions and reports them | One clock, but every report grows |
| **Each replica derives transitions from the reports, and they are stored with the snapshots that are written anyway** | Chosen. No write and no message is added |

Copies are united, and consecutive equal states collapse into the earliest. That alone fails with clock skew: "awaits approval, placed" at two replicas 2 s apart
becomes four transitions. A state that recurs within 4 s and lasts under 4 s is therefore dropped, which also hides such a flap if it is real.

Volumes are counters that merge by maximum. A restarted replica continues from the stored one, so nothing is counted twice, and the time that nobody measured shows in `measured_s`.
Per-point volumes in the chart were rejected, because two thinned charts merge into one that has both points of an interval. Nested destinations count the same
packets, and which rule's drops they share changes over time, so their total is the larger of the prefix's and the sum of its hosts', and is marked as a lower bound.
The last interval before a close is not counted, so a rule's own counter can exceed the offered packets of a short incident.

Operators' commands are read from the event log, because the registers keep only the latest one. The catalog notes each record's range of logical times, so the scan covers the
incident's lifetime and not the log. The same scan rebuilds the findings of an incident beyond the latest 200, in a temporary catalog.

## Notes

Each note is a register under its incident's key, so it is confirmed, restored from an enforcer and expired with the incident, by existing code. One register for all of an incident's notes would lose
one of two concurrent notes. Notes cannot be deleted, because the audit log keeps the text anyway.

## Lists with 10,000 incidents


The worst gap was the unfiltered list, because it ran on the event loop and the console polls it: 251 ms, of which 135 ms blocked the loop. Each request united 1,000 incidents'
records and rendered them again. Rendered summaries are now cached until their records change, and closed incidents are iterated lazily, newest first. See
[the figures](../docs/performance.md#incident-lists).

`GET /v1/audit` with an old `until` still takes about 1.9 s, on a background thread. It scans from the newest event, because logical time can be ahead of the wall clock by an
unknown amount, so no position in the log corresponds to a time.
