# The lab

**Partly superseded** by [traffic-model.md](traffic-model.md), for the traffic.

## Faults without privileges or test switches

The lab needs delay, partitions, clock offsets and power loss for unmodified daemons, without root.

| Option | Assessment |
|---|---|
| Namespaces with netem | Needs privileges |
| A TCP relay per connection | Not built. It doubles the socket operations of every message and cannot do clocks or disks |
| A preloaded library | Chosen. It was 1.4% of the CPU samples of an idle lab, plus its sender thread's wakeups |

Power loss copies a file at each `fsync`, and a directory's entries at each directory sync, and later
rebuilds the data directory from those copies. That is quadratic, so only a fault's targets do it. The
library does not shift the monotonic clock, because absolute timed waits would break; the simulation
and separate hosts cover that.

## Ports

Each lab takes a block of 127.0.0.0/8 and uses fixed ports from 20000. We assumed that ephemeral ports
start at 32768. On a host whose range starts at 16384, labs failed to start: outgoing connections
could take the ports of daemons that were not yet up. Each network now dials from a second address.

## Traffic

Routers handle one batch per 20 ms tick, so their system calls do not grow with the packet rate. They
are forked from the player and share its parsed scenario: 40 routers use 22 MiB together.

Traffic first began with the warm-up, after the probes had recorded a few seconds of silence. At 200
networks an incident took the start of the legitimate flow for the flood's onset and limited an
innocent link. That was a fault in the onset search too. Steady traffic now runs from the routers' start.

## The demo on two cores

The demo took 0.4 s from alert to limits on 32 cores, with 2.1 cores busy. On a machine with two, idle
daemons left 10 to 25% of the CPU, and the first round did not fit into its timeout. The profile was
flat: a wakeup cost about 250 µs with cold caches.

| Change | Time to limit on three hosts |
|---|---|
| None | 3.0 s, 12.9 s, never |
| Samples only to probes that a summary cannot exclude | 2.2, 2.4, 3.4 s |
| Background batched over 1 s, and fewer fallback lookups | 2.2, 2.3, 3.2 s |
| Quiet probes tick once a second; with packed samples and `SCHED_BATCH` | 0.9, 1.1, 2.6 s |

By itself, the slower tick cut the idle CPU of 15,000 probes from 22 to 17 cores.
