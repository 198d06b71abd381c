# The deterministic simulation

## Problem

A fault schedule on real processes takes 45 s or more and cannot be replayed. The races that matter
last milliseconds: a manager that freezes between a query and its order, a power loss between a write
and its sync. We need 100,000 schedules, and each failure must repeat from its seed.

## Options

| Option | Verdict |
|---|---|
| Simulate delegation and the lease table alone, with scripted probes | Fast, but a scripted probe encodes our own beliefs about gaps, rates and clocks. Not built |
| Intercept system calls under the real binaries | Covers TLS and SQLite too, but thread scheduling must be controlled as well. Not built |
| Run the three daemons' state machines on injected loop, transport and disks | Chosen |

The simulation reads the lab's scenario format and writes the lab's history format. One checker
serves both, and a seed that fails can be replayed on real processes. Requests go through the
production API routes, and rules through the production socket back end.

It does not cover TLS, heartbeats (it models their timeouts), SQLite, the capture inputs or CPU
time. Overload therefore has to be tested on real processes.

It is harsher than the lab in four ways. A power loss reboots the host, which gives a new boot
identifier and monotonic clock, and peers get no FIN. Clock offsets are wrong by up to their whole
stated error. A resumed process runs its overdue timers and waiting input in a random interleaving.
A third of the faults are moved to within half a second of an alert or a close.

## What it found

A schedule costs 0.3 to 0.45 s of CPU. The first 1,000 seeds ran on code that had just passed the demo
and a 20-incident lab run, and 34 of them failed:

| Kind | Seeds |
|---|---|
| A silent "not seen", after a step of the wall clock at the manager that received an uploaded capture | 7 |
| An innocent link limited | 4 |
| A sealed packet not matched | 6 |
| An entry named or limited late | 19 |

Some seeds had two kinds. None of the six P4 reports was lost data. Three were the clock step again.
Two were the model's fault: it lacked the TCP reset that a rebooted host sends, so a manager kept a
dead connection for 12 s. One was the check's: it expected a match from a replica that was itself
partitioned.

## Seeds move

All processes draw from one random stream, so a change to how often any daemon draws a number changes
every schedule. After the hash began to use one key per bucket, two of the first 1,600 seeds failed
that had passed, and one that had failed passed. A regression seed therefore guards its fault only until
the next such change; a stream per process would be better. The two new failures were real:

- The victim's member also sampled packets that left it on a detour. Once the reentry was limited,
  those samples ended there, their one exit was taken for the delivery, and the reentry was renamed an
  ingress. An entry at which the sample was dropped now needs that exit.
- A replica that was cut off measured a partial baseline, which came to include the flood. Merging kept
  the larger baseline, and a limit of 8 pps rose to 604. Preferring a complete profile within one
  incident did not help, nor did letting a driver replace its partial profile: the complete one belonged
  to the merged duplicate. The seed passed once that was consulted too.

## Two faults of the model

| Fault | What the daemons do | Schedules that it failed |
|---|---|---|
| Probes started 1 s before the warm-up, so a crowd in the checker's fifth recorded second was in their sixth | `warm_up_s` is defined as the probes' record. Starting them with it also removes a second of history that L4 does not grant | Four `L3`, one `L2` |
| A dial needed both processes to be running at a multiple of 250 ms, which a slow manager could miss for good | The kernel queues the connection, and the handshake advances in each time slice. It now takes two slices of each slow side | Five of `degraded` |

## Profile

In six `varied` schedules, the harness, lab routers and checker took 19% of the CPU time, and the allocator 13%. No function had over 3.3%,
so nothing was changed. The rest is the daemons' own code.
