# CI time

With its stages in series, `scripts/test` took 30 minutes on 32 cores, and most cores were idle for
most of that time: a build ends with one large translation unit, system tests wait for leases, and
`incident_test` is one process. The target is 15 minutes with every check.

| Option | Result |
|---|---|
| Stages in series | 30 minutes for release 0.3.0, before the suite grew |
| Separate cpusets for the system tests | Not tried: those tests mostly wait, so their cores would be idle |
| All stages at once, with scheduling priorities | Chosen |

Release system tests have normal priority. Unit tests, fuzzers and the ASan build have a nice value of
10. The other builds, the simulation and clang-tidy have `SCHED_IDLE`. Fuzzers are not idle because
their budget is wall-clock time. One system suite runs at a time.

`incident_test` took 233 s as one process. With 16 shards, and shards for four other programs, the
release unit tests take 33 s instead of 242 s. One probe test added 4,096 watches one at a time, which is
quadratic: 34 s, and about 4 minutes under TSan. It takes 0.14 s with 33 watches per request.

The first attempt gave the ASan build idle priority too, and ran its three suites in series. That build
needs 2,300 s of CPU, twice the TSan build's, and it finished last.
That run took 1,077 s.

## Result

One run in a new clone with an empty compiler cache took 693 s and 14,100 s of CPU on 32 cores, so the
floor is 440 s. Other work shared the machine in both runs, at a load average of up to 90. Peak memory use
of the whole machine was 53 GiB. Each row starts when its build ends.

| Build | Seconds | Then | Seconds |
|---|---|---|---|
| Release | 120 | Unit tests | 24 |
| | | System tests, of which one lasts 219 s | 263 |
| | | Simulation | 390 |
| | | Linters | 561 |
| ASan and UBSan | 450 | Unit tests, then simulation | 132 + 55 |
| | | System tests | 43 |
| TSan | 512 | Unit tests, then simulation | 68 + 113 |
| | | System tests | 45 |
| libFuzzer | 530 | 26 targets | 35 |

## The linter

clang-tidy 19 matches every check against the library headers too, and had become the last step to finish, after 1,088 s. One translation unit took 92 s, or 71 s without
its costliest check, `performance-unnecessary-value-param`. Version 22 skips system headers: 28 s with every check, and 1,350 CPU seconds for the whole tree.

## Real-time tests

Priorities did not protect tests with deadlines. Unit tests of kernels had a nice value of 10 beside three builds, and with a warm compiler cache the sanitizers' system suites
started while everything else ran. No priority covers the disk either. In each of three submissions, a full run failed one to three such tests.

| Option | Assessment |
|---|---|
| Fixed CPU sets for the whole run | Not built. The builds would lose those CPUs, and still share the disk with the daemons' syncs |
| Real-time tests after everything else | Not built. Most CPUs would idle while the simulation, which doubled with the second policy, could run |
| **Real-time tests after the builds, on five eighths of the CPUs; the simulation on the rest** | Chosen. The simulation uses no disk |

The priorities and the table above are those before this change.

In a first run with an empty compiler cache, the real-time steps took 912 s in all, of which the release system tests took 639 s. None of them failed, although other builds shared their CPUs
for a part of that time. The run took 16 GiB of disk: 9.4 for ASan, 3.2 for the fuzzers and 2.6 for TSan.

## Eight cores

CI moved from 32 cores to 8, with a limit of 90 minutes. Its last run on 32 cores took 2,202 s. From that run's steps and the compile times below, the same
script would have needed about 110 minutes on 8; that was not run.

CPU seconds for `src/trace`, on a loaded machine, one run each:

| Flags | GCC 12 | Clang 19 |
|---|---|---|
| Syntax only | 15 | 13 |
| `-O2` | 42 | 34 |
| TSan, `-O1` | 46 | 42 |
| ASan and UBSan, `-O1` | 118 | 71; 79 with libFuzzer's counters |
| The same with `-Og` (GCC) or `-O0` (Clang) | 73 | 31 |

| Option | Result |
|---|---|
| **One Clang build for the ASan tests and the fuzzers** | 5,030 CPU s, in place of an estimated 7,600 and 2,800. It showed one generator whose result depended on the order of arguments |
| Less optimization under ASan | Not built. `incident_test` already takes about 4,800 CPU s there |
| Precompiled headers | Not built. Parsing is under a fifth of the ASan build |
| **No unused test programs in the TSan build, and no fuzz objects outside the ASan build** | About 800 CPU s, by the release build's times |
| **Ten workers for the system tests** | They mostly wait: 12 workers took 578 s, beside a load average of 20 |
| **The CPU-bound system tests apart** | They failed under that load, and no others did |
| **The simulation with `SCHED_IDLE` beside the other release system tests** | They leave about six cores idle for 13 minutes |
| **A share of the listed schedules and of two ASan programs, by the number of cores** | On 8 cores, three quarters of 9,000 and 5,300 CPU s. The families scaled that way before. All of them still run on 32 cores, and every unit test runs on the release build |

The last row has a cost: CI on 8 cores can miss a schedule that fails, so a change of the protocol needs one run on 32.

The first exclusion of ASan shards had one group per shard. ctest's regular expressions allow nine groups, and it silently ran every shard.
