# A hub's router in the lab builds an unbounded backlog

**Found by:** A model's run of the full-size scenario, in which the lab's packets took up to 27 s, and 47 of 58 wrong names were beside one hub.

**Symptom:** With 1,000 floods on 150 networks, no alert and no busy probe, the packets' delay grew by about 0.5 s every second.

**Cause:** No probe's backpressure: a router queues its mirror streams, and in an overloaded run a hop took 5.7 s while those queues were empty.
A router read at most 64 KiB, or 372 packets,
from each stream per loop iteration. When ticks fell due directly after each other, a stream between two hubs was read far below its
rate of 50,000 packets/s and more, while the router used only 60 to 70% of a core. Runnable daemons made that likelier, because a router had only three times the
scheduling weight of each, and the same as each of the lab's polling threads.

**Fix:** A tick first reads what has arrived, up to 250,000 packets. In a lab of over 100 networks, a router has nine times a daemon's weight and
three times a polling thread's. It prefetches its routes, and on several hosts it writes its events on another thread.

| Change | Scenario | Before | After |
|---|---|---|---|
| Reading before the tick | 150 networks, 1,000 floods of 2,000 pps, probes only at the largest hub, 8 cores; the slowest packet of two alternating runs each | 6.2 and 5.1 s, still growing | 1.0 and 1.2 s, not growing |
| Prefetching | The same at 1,000 pps; the CPU time of the hub's router, one run each | 0.50 cores | 0.42 cores |
| The weights and prefetching | 200 networks, 200 alerts, 16 overloaded cores; the slowest packet, one run each | 0.77 s | 0.22 s |

**Not the only cause:** On 48 hosts, one of three runs of 923a3717 still had packets of 65 s, with no tick over 0.17 s and no mirror backlog. That delay arose between the largest hub's host and others, whose
tunnels also carry the daemons' traffic. Which of the two causes gave the 27 s is unknown.

**Cost:** None measured. One router still has one thread, so a hub of over about a million packets/s makes the lab late.

**Tests:** None shows the backlog, because it depends on the machine's speed. Every run reports `max_hop_delay_s`, `max_tick_duration_s` and
`max_mirror_backlog_bytes`, and sets `lab_late`.
