# Where the time goes at full size

`bifrost-lab run` and `check` print these figures for any scenario with several alerts. The lab reads each process's CPU clock and
run-queue delay every 250 ms, and its preloaded library times each `send` and `fsync`. One run per column.

| Scenario | Hardware | `bifrost-lab generate --networks 1000 --shared-probes --gated` and |
|---|---|---|
| Burst: 100 alerts in 1 s, 15,000 links, 20 ms round trips | One VM with 32 AMD EPYC cores, tmpfs | `--incidents 100 --duration-s 24 --seed 90417` |
| Full: 1,000 alerts in 10 s, 15,000 links, 80 ms round trips, 2% of the managers failed | 48 VMs with 8 cores, whose speeds differ and whose tunnels use those cores | `--incidents 1000 --round-trip-ms 80 --duration-s 45 --alert-spread-s 10 --failed-manager-fraction 0.02 --seed 33001 --flood-pps 5000 --min-flood-pps 1000 --background-destinations 1000000 --samples-per-s 0`, with `max_rules` 2000 |

## The limit

A limit needs one trip to the farthest entry, and its name one round trip. That is five hops here: 0.05 and 0.10 s in the burst, and 0.20 and
0.40 s in the full scenario. A probe may say "not seen" only after its mirror delay of 0.05 s, which adds to both.

The CPU floor is lower. P1 needs one message to and from each of the 1,000 members, which coalescing across incidents can share. Each of about 42
members on the paths parses 2,700 samples, looks them up on about four links, and signs an answer that the victim verifies. At 100 µs a message,
0.1 µs a lookup and 60 µs a signature, that is 0.1 s for a survey that shares nothing and 0.06 s for the rest. With 19 of the 32 cores free
of the lab's own load, the burst's 16 s of CPU fit into its one second. So the limit in both scenarios is the propagation time.

## Before the work on scale (da7f236a)

| Seconds from the alert | Burst: 50% | 90% | Last | Unfinished | Full: 50% | 90% | 99% | Last | Unfinished |
|---|---|---|---|---|---|---|---|---|---|
| Limit of the hardware, for the last rule | 0.10 | 0.10 | 0.10 | | 0.25 | 0.25 | 0.25 | 0.25 | |
| Alert acknowledged | 0.04 | 0.10 | 0.54 | 0 | 0.05 | 0.15 | 2.0 | 2.7 | 0 |
| First rule | 1.6 | 3.5 | 13 | 1 | 0.24 | 0.89 | 4.7 | 8.8 | 4 |
| Last rule | 8.9 | 14 | 15 | **44** | 4.2 | 7.8 | 15 | 23 | **427** |
| All entries named | 11 | 13 | 14 | **74** | 9.6 | 10 | 35 | 42 | **412** |

The quantiles cover the finished incidents. Neither run reached 90%, so the next table covers the whole time after the first alert.

| Seconds, summed over the processes | Burst, 14 s: computing | Sending | Disk | Waiting for a CPU | Full, 37 s: computing | Sending | Disk | Waiting for a CPU |
|---|---|---|---|---|---|---|---|---|
| 2,000 managers | 193 | 29 | 0 | 4,661 | 3,695 | 344 | 529 | 13,206 |
| About 1,000 probe processes | 116 | 2 | 0 | 2,242 | 2,748 | 26 | 261 | 5,873 |
| 1,000 enforcers | 3 | 1 | 0 | 99 | 48 | 8 | 72 | 250 |
| The lab's routers and clients | 62 | | | 889 | 985 | | | 2,008 |
| CPUs busy; stolen | 93%; 0% | | | | 67%; 8% | | | |
| Sent by managers | 6.7 GB | | | | 113 GB | | | |

The rest of each process's time is spent waiting for messages. Both runs were 100 times the limit or more, and did not recover.

| Why the last were last | Evidence |
|---|---|
| More work because of lateness | A manager that waited for a CPU was taken for a lossy path, and its peers repeated everything in datagrams: 2,598 and 72,466 times. Late rounds were followed by further rounds |
| More work at hubs | In the full scenario, the main threads of the two largest hubs' probes ran 92 to 94% of the time, and the largest hub's managers 63 to 68%, while the median host was half idle. Each batch was decoded and looked up for each of their hundreds of links |
| Answers that were discarded | A hub whose probe timed out reported all its links as unknown, which exceeded the limit on an answer's size: 336 and 2,317 times |
| The lab's scheduling | In the burst, a hub's probe process had the same weight as one with two links. In some seconds it ran 4% of the time and waited for the rest |
| Slower machines | Three hosts lost 28 to 38% to steal time. |

The machines were busy, so the work went into giving each less to do, and into removing the work that lateness caused.

With 5,000 single-link probes in place of the 15,000 links, the burst's last rule took 2.1 s at the median and 11 s at most, and naming 6.1 and 11 s.
