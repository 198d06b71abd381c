# Where the time goes at full size

`bifrost-lab run` and `check` print these figures for any scenario with several alerts. The lab reads each process's CPU clock and
run-queue delay every 250 ms, and its preloaded library times each `send` and `fsync`. One run per column.
[critical-path](critical-path.md) has later tables for the burst with 5,000 probes and for 40 networks.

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

## Steps

One run each, on hosts whose speed and steal time varied, so only large differences count. Most rows have several changes.

| Burst, after | Last rule, p50 | Never limited; never named | Sent by managers |
|---|---|---|---|
| Nothing | 8.9 s | 44; 74 | 6.7 GB in 14 s |
| [Unsigned surveys](survey.md), [early names](early-naming.md), [pushed counts](pushed-counts.md); 22% steal time | 6.0 s | 98; 88 | 1.4 GB in 11 s |
| The same, with the hubs' probes on the hubs' CPUs (**chosen**) | 5.4 s | 2; 16 | 1.4 GB in 7 s |
| The same, with no reserved CPUs, and weights by link count for all daemons (dropped) | 6.2 s | 22; 39 | 1.2 GB in 9 s |
| The chosen one with mimalloc; 7% steal time (dropped: the idle load was no lower either) | 7.9 s | 45; 57 | 1.4 GB in 9 s |
| All later changes (f6cc2ba2) | 3.3 s | 0; 0 | 1.2 GB in 4.6 s |

| Full, after | Last rule, p50 | Never limited; never named | Probes' CPU | Sent by managers |
|---|---|---|---|---|
| Nothing | 4.2 s | 427; 412 | 2,774 s | 113 GB |
| Those three changes, and the first version of [reflection](reflection.md) | 3.2 s | 849; 807 | 3,115 s | 39 GB |
| Refusal by deadline; 64 links per probe; no watch on an uninvolved link; played without DNS floods | 3.9 s | 161; 133 | 3,199 s | 85 GB |
| Reflection searches at most 32 members; new watches share one update; trunk links divided among a hub's probes | 1.7 s | 130; 120 | 2,143 s | 47 GB |

**Wrong guess: summaries.** In the second run, 195,000 of the 217,000 calls to probes a second were no lookups, and I took them for summary requests. The count fits the reflection
searches better: 19 a second, each a signed request to every member and link.

**Watches.** A lookup with a filter started a watch on every link that the summaries could not exclude, and kept it for 90 s. Each new watch also closed a slice and rebuilt the link's filter set and
frozen ceilings, in time linear in its watches. A link without a match or traffic now keeps none, and beyond 16 watches, new ones wait for the next slice.

**The checker** took 397 s for the full scenario, mostly to match each of 46,000 paths against each filter. Matching once per flow gives the same report in 128 s, most of which is parsing.

## After it (f6cc2ba2; the full scenario ran a few commits earlier)

| Seconds from the alert | Burst: 50% | 90% | Last | Unfinished | Full: 50% | 90% | 99% | Last | Unfinished |
|---|---|---|---|---|---|---|---|---|---|
| Limit of the hardware, for the last rule | 0.10 | 0.10 | 0.10 | | 0.25 | 0.25 | 0.25 | 0.25 | |
| Alert acknowledged | 0.05 | 0.10 | 0.18 | 0 | 0.03 | 0.16 | 2.1 | 2.9 | 0 |
| First rule | 0.96 | 1.8 | 6.4 | 0 | 0.22 | 0.69 | 4.5 | 24 | 1 |
| Last rule | 3.3 | 4.0 | 10 | 0 | 1.7 | 5.9 | 21 | 27 | **130** |
| All entries named | 4.0 | 6.1 | 10 | 0 | 3.0 | 8.3 | 31 | 39 | **120** |

| Seconds, summed over the processes | Burst, 4.6 s until 90%: computing | Sending | Disk | Waiting for a CPU | Full, all 37 s: computing | Sending | Disk | Waiting for a CPU |
|---|---|---|---|---|---|---|---|---|
| 2,000 managers | 53 | 7 | 0 | 945 | 2,912 | 253 | 343 | 9,042 |
| About 1,050 probe processes | 47 | 1 | 0 | 694 | 2,122 | 21 | 354 | 3,823 |
| 1,000 enforcers | 2 | 0 | 0 | 38 | 48 | 8 | 87 | 255 |
| The lab's routers and clients | 21 | | | 239 | 1,078 | | | 1,973 |
| CPUs busy; stolen | 91%; 0% | | | | 55%; 11% | | | |

In the burst, the two slowest incidents were those of the two largest hubs themselves, and most of the next eight ended with an entry at a hub. In the full scenario, the alerts of the first second
had a median of under 0.7 s, and later ones queued behind them. The hubs' managers and probes then waited for a CPU about as long as they ran. The lab was late too: its packets took up to 25 s.

## After the small first round (25798ec6)

Question for many machines: do the [small first round](sequential-looks.md), the [admission queue](admission.md) and the shared retry budget let the full scenario finish, and is a
transit link still limited? It does not finish, and no transit link was limited. The first run was far worse than the earlier one, so a second set of hosts played both commits.

| Full scenario | Hosts | Last rule, p50 | Never limited; never named | Stolen CPU time | Slowest packet of the lab | Sent by managers |
|---|---|---|---|---|---|---|
| 25798ec6 | First set | 1.8 s | 377; 359 | 15% | 34 s | 36 GB |
| 923a3717, before these changes | Second set | 2.2 s | 179; 165 | 11% | 1 s | 62 GB |
| 25798ec6 | Second set | 1.5 s | 107; 101 | 13% | 6 s | 37 GB |

The hosts matter more than the changes: the worst run lost 18 to 37% of the CPU time of the hosts with the largest hubs. The bytes fell by 40%, and the managers' CPU time by only 4%. On the second set, two and three
rules preceded their alert by 10 ms, which is the error between the hosts' clocks.

The tables show the burst's median run of three, and the full scenario on the second set.

| Seconds from the alert | Burst: 50% | 90% | Last | Unfinished | Full: 50% | 90% | 99% | Last | Unfinished |
|---|---|---|---|---|---|---|---|---|---|
| Limit of the hardware, for the last rule | 0.10 | 0.10 | 0.10 | | 0.25 | 0.25 | 0.25 | 0.25 | |
| Alert acknowledged | 0.04 | 0.10 | 0.16 | 0 | 0.03 | 0.16 | 2.0 | 2.6 | 0 |
| First rule | 0.88 | 2.3 | 10 | 0 | 0.19 | 0.62 | 4.0 | 23 | 4 |
| Last rule | 4.5 | 6.3 | 11 | 0 | 1.5 | 8.8 | 26 | 29 | **107** |
| All entries named | 5.7 | 10 | 12 | 0 | 2.8 | 11 | 26 | 32 | **101** |

| Seconds, summed over the processes | Burst, 6.7 s until 90%: computing | Sending | Disk | Waiting for a CPU | Full, all 37 s: computing | Sending | Disk | Waiting for a CPU |
|---|---|---|---|---|---|---|---|---|
| 2,000 managers | 79 | 11 | 0 | 1,857 | 2,969 | 238 | 357 | 10,108 |
| About 1,050 probe processes | 65 | 1 | 0 | 1,267 | 2,260 | 24 | 403 | 4,425 |
| 1,000 enforcers | 2 | 0 | 0 | 55 | 30 | 5 | 100 | 195 |
| The lab's routers and clients | 34 | | | 385 | 1,042 | | | 2,238 |
| CPUs busy; stolen | 91%; 1% | | | | 54%; 13% | | | |

The burst's last rule took 6.7, 4.5 and 3.0 s at the median, against 5.7, 5.2 and 5.7 s for 923a3717 in alternating runs, and its bytes fell from 1.5 to 0.5–0.8 GB. That shows no gain in time.
In the full scenario, the last incidents waited for hosts that lost up to 60% to steal time, and for the hubs, whose threads waited for a CPU about as long as they ran.

## With a lab that keeps its schedule

Question for many machines: with the [lab's backlog](bug-lab-router-backlog.md) removed, do 1,000 alerts in 10 s still collapse 923a3717, do they collapse today's daemons, and
what happens at 400 and 3,000? One machine cannot answer it: 16 cores are saturated by 200 alerts on 200 networks, so that no hub's thread is the limit.

The scenario is the full one with `--seed 771204 --duration-s 110 --flood-pps 2000` and the default background, on 48 hosts with 8 cores. Three more hosts ran the checker, on histories without the fields that it
ignores. Today's commit is c490faa5, which still limited the victim's own customer links from the query; 77854dfc undid that.
All runs used today's lab, one seed, and hosts whose clocks agree within tens of milliseconds. 400 and 3,000 alerts ran for 85 s, and 3,000 at 400 pps, which one hub's router can forward.

| Seconds from the alert | Limited: 50%, 90%, 99%, last | Named in the timeline: 50%, 99% | Named in a poll: 50%, 99% | The lab's slowest packet | Violations |
|---|---|---|---|---|---|
| Limit of the hardware | 0.25 | 0.45 | | | |
| 400 alerts | 0.25, 0.33, 0.83, 1.1 | 0.80, 1.4 | 1.6, 2.2 | 0.27 | None |
| The same, 923a3717 | 0.28, 0.40, 0.76, 0.93 | 0.82, 1.4 | 1.6, 2.2 | 0.79 | None |
| 1,000 alerts, after a staggered start | 0.43, 1.1, 3.4, 14 | 0.99, 4.1 | 1.6, 4.1 | 0.52 | **10 wrong names and limits**; 2,623 links' clients dropped; 4 deadlines |
| The same, 923a3717, for 45 s | 0.44, 0.95, 3.2, 12 | | | 0.41 | 4 wrong names and limits; 2,080 links' clients dropped; 1 deadline; 1 wrong rate |
| 1,000 alerts | 0.32, 1.1, 2.3, 3.7 | 0.91, 3.0 | 1.6, 3.2 | 1.5 | None |
| 1,000 alerts | 0.30, 0.62, 1.3, 2.2 | 0.86, 1.9 | 1.6, 2.6 | 0.48 | None |
| The same, 923a3717 | 1.0, 6.8, 32, 59 | 1.9, 28 | 2.6, 28 | 65 | 44 wrong names, 7 wrong limits; 12 links' clients dropped; 125 deadlines |
| The same, 923a3717 | 0.36, 0.73, 1.4, 5.3 | 0.93, 3.1 | 1.6, 3.2 | 3.8 | None |
| The same, 923a3717 | 0.39, 0.83, 1.5, 2.3 | 0.94, 1.9 | 1.6, 2.7 | 0.66 | 11 links' clients dropped |
| 3,000 alerts; **102 were not fully limited** in 85 s | 15, 50, 68, 74 | 15, 68 | 15, 69 | 0.81 | **1 lapse**; 24 links' clients dropped; 9,402 deadlines; no wrong name or limit |

**The answer.** No run of today's daemons collapsed at 1,000 alerts, and one of three of 923a3717 did. Its other two runs had a slightly worse median than today's last two, and a better p99 than today's first two, so these runs prove no gain in the tail.
Until 90% were limited, today's managers sent 5.8 to 8.2 GB, against 12 GB. At 3,000 alerts, every alert was accepted and none got `busy`.

**Polling** added 0.7 s to the median name. The timeline's time is when the driver had the name, at most 25 ms late, and omits the API's delay. Names still take three times as long as limits.

The next tables show today's last run of 1,000 alerts.

| Seconds from the alert | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Limit of the hardware, for the last rule | 0.25 | 0.25 | 0.25 | 0.25 |
| Alert acknowledged | 0.01 | 0.04 | 2.0 | 2.7 |
| First rule | 0.13 | 0.20 | 0.47 | 1.2 |
| Last rule | 0.30 | 0.62 | 1.3 | 2.2 |
| All entries named, in the timeline | 0.86 | 1.2 | 1.9 | 3.6 |

| Seconds, summed over the processes | 1,000 alerts, 9.5 s until 90%: computing | Sending | Disk | Waiting for a CPU | 3,000 alerts, 61 s until 90%: computing | Sending | Disk | Waiting for a CPU |
|---|---|---|---|---|---|---|---|---|
| 2,000 managers | 558 | 44 | 57 | 856 | 7,634 | 384 | 360 | 25,179 |
| About 1,050 probe processes | 299 | 8 | 42 | 224 | 2,180 | 34 | 298 | 6,200 |
| 1,000 enforcers | 11 | 2 | 10 | 17 | 87 | 12 | 45 | 554 |
| The lab's routers and clients | 209 | | | 304 | 3,073 | | | 3,556 |
| CPUs busy; stolen | 40%; 10% | | | | 68%; 6% | | | |
| Sent by managers | 6.3 GB | | | | 32 GB | | | |

The rest of each process's time is spent waiting for messages.

| Why the last were last | Evidence |
|---|---|
| Slower machines | In every run, some host lost about half of its CPU time. The network with the most late entries differed in each of today's runs, with 12, 31 and 12 of the 100 slowest incidents |
| Waiting for a CPU | Managers waited longer than they computed, although the median host was under half busy |
| More work at hubs | At 3,000 alerts, the main threads of the largest hubs' managers were runnable 95 to 100% of the time, and ran for 30 to 47% of it. The largest hub had the last entry of 45 of the 300 slowest incidents |

**The staggered start.** In today's first run, the hosts started over 2.5 minutes, so probes probably recorded a history without the clients whose paths were not up yet. Some seconds after their signature rules, links got
2,690 plain rules of a few pps, which dropped their clients, and 10 links with clients alone were named and limited. The other two runs had no violation. A staggered start of 20 networks showed it on neither commit.
At full size, a deliberate stagger of up to 135 s gave 923a3717 2,313 such rules and 4 wrong limits. So the start is the trigger, and it is no regression. [The mechanism](bug-provisional-clients-become-signature.md) was found later.

**Wrong guesses.** I took the router's backlog for the whole cause of the late packets, and the first run's plain rules for a regression before a second run had ended.

## What stands in the way

At 1,000 alerts, the median limit is 1.2 to 1.7 times the hardware's, and the p99 5 to 13 times. 3,000 alerts take over a minute.

| Obstacle | Measurement | Next step |
|---|---|---|
| A limited incident keeps costing CPU time | With 1,000 incidents, managers use 49 to 75 cores 30 s after the last alert, against 3 before the first. With 3,000 they stay at 135. That includes answering the lab's three polls per incident and second, which cost the lab itself 9 to 35 cores | Measure without polls, and then profile the steady state |
| Nothing refuses excess alerts | At 3,000 alerts, the median entry is limited in 0.7 s and the median incident in 15 s, and one lease lapsed | Admission by the hubs' capacity |
| Names wait longer than a round trip | 0.80 s at the median with 400 alerts on idle hosts, against 0.45 s. With 923a3717 on one machine, 0.39 s at 40 networks and 0.71 s at 110, which have a survey | Name from the answers that the survey already causes |
| The tail follows the slowest host | The p99 of one commit and seed varies from 1.3 to 3.4 s | Hedge toward a replica on another host; the lab puts both on one |
| The hosts' network can delay the lab's packets | 65 s between two routers in one run, with no tick over 0.17 s and no mirror backlog | Carry the lab's packets apart from the daemons' traffic |
