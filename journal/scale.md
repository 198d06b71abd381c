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

## After origin routing

The first run on 72 hosts with [origin routing](rerouting.md) and [round pacing](round-pacing.md) already
met the latency targets: a p99 of 2.00 s for seed 1, and 2.12 s for the lost site of seed 3, with all 405
reachable entries limited. It also showed what was left: 4,258 calls to probes per incident, of which
207 were lookups, and 637 rounds in 4.5 s once a site was lost.

### Summary calls

Local labs were too noisy to compare, so I counted messages in `bifrost-simulate`, temporarily given the
three sites' delays: 200 networks, 3,000 probes, 100 incidents. Each row adds one change.

| Change | Probe calls until 12 s | From 12 to 19 s | Replies until 12 s | p50, p99 (s) |
|---|---|---|---|---|
| None | 119,505 | 131,118 | 59,630 | 1.06, 1.74 |
| Surveys prefer one replica | 104,978 | 132,366 | 59,433 | 1.11, 1.74 |
| Surveys share a summary for 250 ms, and it ends 60 ms ago, not 200 | 84,901 | 131,223 | 61,093 | 1.09, 1.75 |
| Status queries accept an earlier summary | 61,477 | 43,740 | 60,891 | 1.09, 1.75 |
| Relays group survey answers for 20 ms | 59,640 | 43,537 | 52,348 | 1.11, 1.77 |

I had not expected status queries to matter: each asks a dozen members, but refreshed every probe of
them. I also thought that distant members would find a survey already covered by a summary. They do
not, because the clock error grows with the distance. The longer wait is free for another reason:
members without traffic have the whole second phase to answer.

On hosts, seed 1 went from 4,258 to 1,771 calls per incident, and the managers' CPU from 1.29 to 1.07 s.
The probes' fell from 1.02 to 0.46 s, together with other work on their fixed costs. That run's p99 was
worse, 2.40 s; one host had been unresponsive just before it, and I did not repeat it. Seeds 2 and 4
went from 2.07 and 2.24 s at 0.1.0 to 1.90 and 1.79 s. Aligning the tasks' 50 ms timers was not timed alone.

Not built: batch signatures, because libsodium was 12% of the managers' profile and signing is the
smaller part of it; and caches of routes and unavailable neighbors, which were under 3%.

### A deadline that discards work

With 1,000 networks on 32 cores, all 100 first rounds missed their 4 s together, before pacing had any
slow round to learn from. A round's deadline is now 10 ms per member, while its evaluation keeps the
old timing. The price: a relay that withholds an answer is bypassed after 5 s and not 2 s, and requests
toward a lost site stay in memory longer.

### The timing of a cut

A cut before the alerts is the easy case. During the first rounds it gave 4.52, 3.76 and 4.03 s. In the
simulation such a round has its last answer after up to 1.6 s, learns that the rest have no route after
2.0 s, and then waits half as long again. I left that wait, which guards against naming a reentry.

A partitioned lab manager used to spin on its sockets, so the first two cut runs, with 2.12 and 4.52 s,
had the lost site's 192 cores saturated. I stopped the later runs of seeds 3 and 6 while nine victims
inside the lost site were still retrying their alerts, so the checker reported those alerts as absent
from the history, and nothing else.

### Rounds that cannot succeed

Flood from a lost site still reaches the victim, so rounds stay urgent, and a core link's probe receives
the samples of most incidents. For seed 3:

| Change | Rounds in 4.5 s | Busiest probe |
|---|---|---|
| None | 637 | 13.8 Mbit/s |
| Each stream's backoff scales with the alliance | 410 | 12.8 Mbit/s |

The first change gained little, because own and uploaded samples have separate schedules and each starts
with a full round. A round that adds nothing now delays all streams by 2.7 s at 1,000 members. In a
simulation of this cut with 5,000 probes and 10 incidents, rounds fell from 32 to 20, samples from 92,969
to 68,202 and lookups from 2,653 to 1,843. That change has not run on hosts.

### 300 entries again

96.4% and 97.3% were removed in the sixth second, in two runs among 99 other incidents. The simulation
gave 96.9% before the changes above, so the gain from 9 s is not theirs. The second round still names
only three entries, because its samples precede the first limits.
