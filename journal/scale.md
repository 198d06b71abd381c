# Reaching 1,000 networks

The target: 1,000 networks, 15,000 probes and 100 alerts within one second, over three sites 20 to
150 ms apart, with a p99 of 3 s from alert to limits. Hosts were virtual machines with 8 cores. Each
row is one run of seed 1, so small differences are within the noise.

| Step | Hosts | Incidents limited | p50 | p99 |
|---|---|---|---|---|
| [Surveys](survey.md) only | 30 | 14 | 13.3 s | 17.4 s |
| Larger receive windows, packed samples, quiet probes | 30 | 34 | 10.6 s | 17.2 s |
| Probes at nice 10 (dropped) | 30 | 15 | 10.0 s | 17.7 s |
| Three times the hosts | 90 | 100 | 7.3 s | 13.1 s |
| Less work at hubs, later evaluation | 72 | 100 | 2.52 s | 3.22 s |
| No second round while orders are in flight | 72 | 100 | 2.30 s | 3.01 s |
| Lab probes under `SCHED_BATCH` | 72 | 100 | 2.14 s | 2.99 s |

The quantiles cover the incidents that were limited before the floods ended.

## What limited each step

**Wrong guess: signatures.** We expected the origin's 1,000 checks to dominate. libsodium was 2.3% of
the managers' profile on a hub's host.

**TCP windows.** `ss` showed 1 MB queued behind receive windows of 16 to 105 KB on connections with
150 ms, which had carried only heartbeats. Growing the receive buffer before the handshake gave windows
of 2 MB or more and ended the `rwnd_limited` time. Sending the bytes that samples share only once cut
the traffic between managers from 366 to 197 MB/s. The time barely moved: the next limit was behind it.

**The hosts.** Hub managers waited for a core for up to 2.5 s of 3 s, among 600 other daemons. More
hosts removed the misses, and showed the real limit: the largest hub's managers each ran for 2.5 s of
about 4 s.

**Hubs.** A hub's work is queries times probes. We made five changes together and did not time each:

- A bit set of all cached slots spares the scan of the buckets, which was 11% of the profile.
- A manager requests at most 2,000 summaries a second, and a survey at most ten per probe. Calls to
  probes fell from 194,000 to 111,000 a second.
- Lookups are packed too. Traffic to probes fell from 621 to 290 MB/s.
- Hubs do not evaluate surveys.
- A surveyed round waits 2 s, not 1 s, before a partial evaluation starts another round.

**A needless second round.** The wait for the limits' effect counted from a round's start, and a slow
round used it up. Counting from its end cut the managers' CPU during the burst from 47 to 33 cores.

## 32 cores: a miss

[density.md](density.md) has the later work on this.

The first start of 1,000 networks and 5,000 probes, on one busy machine with 32 cores, was not ready
after 330 s at a load average of 5,000. We suspect TLS handshakes that time out and repeat. The lab now
starts a few networks at a time, and is ready in 65 to 105 s on four hosts with 8 cores. We did not
repeat the run on one machine.

On those 32 cores the idle alliance takes 65 to 90% of the CPU.

| Incidents | Result |
|---|---|
| 5 | All limited within 3.6 s |
| 100 within 1 s | None fully limited |
| 100 spread over 15 s | None fully limited |

An incident costs about 1.4 s of the managers' CPU time, so with a few spare cores rounds outlast
their 4 s timeout. Every incident then repeats its round, and the backlog never drains. Nothing
innocent was limited, and members that timed out were listed as unreached. Two things are missing:
fewer idle wakeups in managers, and a back-off that makes incidents take turns when their rounds time out.

## Losing a site: a miss

With a third of the managers partitioned 1 s before the alerts, rounds run into their 4 s timeout, and
relays search for a way to every lost member. A simulated request in 1,000 members, 619 of them
reachable:

| Change | Reached (killed / frozen) | Delegations (999 when healthy) |
|---|---|---|
| None | 614 / 613 | 5,539 / 8,016 |
| Bypass relays that miss heartbeats | 614 / 615 | 5,539 / 7,489 |
| Remember 1,024 failed hops, not 256 | 619 / 617 | 4,539 / 6,874 |
| Only 64 failed hops (dropped) | 608 / 601 | 5,415 / 6,397 |
| Only the origin reroutes (dropped) | 604 / 619 | 2,923 / 5,593 |
| Only the origin and two relays reroute (dropped) | 619 / 619 | 3,303 / 5,844 |

The last option is promising, but would end local repair on long paths, which we had no time to test.
On real hosts, 332 of 361 reachable entries were limited within 5 s, and 10 never were. In the one
incident that we examined, the entries were named after 4 s and the orders stayed pending. Each request
learns the failed hops anew, and an order has only 2 s; keeping failed hops across requests is the next
thing to try. [rerouting.md](rerouting.md) has the result.

## A flood with 300 entries

It takes five rounds, because a round confirms only entries with 16 samples and the large entries
dominate the samples until their limits work: 95% is removed after 9 s. Allowing 16,384 samples once 32
entries are named changed the simulated share removed in the sixth second from 95.1% to 96.1%. Dropped.
