# Further vectors after an alert without a vector

**Superseded** by [decision-core.md](decision-core.md). One incident now has a rule per vector.

## Problem

An incident inferred one vector and kept it. Its samples, rates and rules all use that filter, so it
could not even see a second vector, and a repeated alert merged into it. In seed 38 of the `varied`
family, 37 pps of SYN beside 1,000 pps of ICMP were never limited. In seed 192, 1,500 pps of ICMP that
began 2 s after 143 pps of SYN were not either.

The missing invariant: while an incident stands for an alert without a vector, something watches the
traffic that its filters exclude.

## Options

Both options used the same trigger, `VectorWatcher`. Widening was a prototype that replaced the
inferred vector with `any` and discarded the stored profile; it is not in the tree.

| | One vector | Widen to `any` | A sibling per vector |
|---|---|---|---|
| Failures among the 283 `varied` seeds up to 600 with such an alert | 17 | 4 | 4 |
| Rule after 5,000 pps of UDP replace a SYN flood at 20 s, on a link with 500 pps of legitimate ACKs | None for UDP | `any` at 528 pps, from 20.66 s | `udp` with port and length at 19 pps, from 20.67 s |

The same four seeds (271, 304, 414, 458) fail with both, and each shrinks to a single vector. I
expected the checker to separate the options, and it does not. The rule does: under `any`, 500 pps of
ACKs compete with 5,000 pps of flood for 528 pps, so by arithmetic nine tenths of them are dropped. The
sibling's rule matches none of them. Widening also takes the new baseline from a history that limits
have changed, and a small vector must then double its link's whole traffic.

I chose siblings. They cost one more driver per vector and one more rule per vector and entry.

## Design

- A sibling is an ordinary `Opened` event with a `parent_id`, so replication, takeover, restart and
  the merging of duplicates needed no new code. A close lists the siblings as merged ids. A sibling
  whose parent is closed is closed by any replica that knows both.
- Siblings are not listed, and their ids resolve to the parent. A listed sibling could be closed by an
  operator and would be reopened half a second later.
- A vector is compared with its peak from before the *incident's* onset. Its own rise is not enough:
  when a SYN flood is limited, legitimate ACKs recover, and in their own history that is an onset.
  The same reason rules out opening a sibling for every vector in the samples.
- An alert without a vector that merges into an incident with one is stored as `covers_all_vectors`
  before the reply.

## Second step: offered samples

With only the watcher of own probes, 58 of 323 `varied` and `early` seeds that had missed a deadline in
earlier campaigns still failed. Three changes followed:

| Cause | Change | Seeds that pass since |
|---|---|---|
| The second vector bypassed the victim's probes and showed only in uploads | `AllianceVectorWatcher` asks the members for that vector's edge rates | `varied` 70051239, 70086788 |
| The alert preceded the flood, and the vector was inferred from uploads that were still mostly legitimate | With a complete own measurement, uploads count only once the traffic has doubled | `early` 70064779, 70064989, 70080058, 70083522 |
| An incident with a legitimate vector has no onset, and the watcher's start, my first reference, was after the flood's | The alert's time is the reference | `varied` 70049962 |

42 seeds failed afterwards. The three were measured together, and with unrelated fixes, so the last
column attributes seeds by their shrunk scenarios. A wrongly inferred vector is now corrected by a
sibling.

## Side effects

- First limit, own-probe watcher on against off, in 274 seeds with a limit: equal in 258, and between
  102 ms earlier and 74 ms later in the others. The watcher's messages shift the random delays.
- In 1,165 `varied` and `early` seeds with an alert without a vector, no rule had a specific vector
  that was not an attack's.

## Third step: a minimum size

With `tolerated_pps` as the only threshold, siblings made a new kind of innocent limit. Legitimate
traffic of any other vector was limited if it started during the incident and reached 0.5% of the peak,
where one vector per incident had left it alone. No schedule had such traffic, so the 1,165 seeds above
said nothing about it. A unit test with 150 pps of new UDP beside 2,000 pps of SYN shows it.

Rates cannot tell that traffic from the 37 pps of seed 38, so one of the two errors has to remain. A
further vector now needs a tenth of the incident's peak. The tenth is a judgment, not a measurement:
a missed vector leaves under a tenth of the flood and an alert that names it ends that, whereas nobody
asked for the innocent limit.

## Fourth step: vectors that the victim cannot judge

| Cause | Change | Seeds that pass since, at 4 timings |
|---|---|---|
| The vector entered on an unprobed link, so it was in no edge sum | The total is the edge sum or the largest link, as for the first vector | `varied` 70034006, 70121063 |
| The victim's probe had restarted, and had no history from before the vector | Such a vector goes to the members too. Steady legitimate traffic then costs one query without samples every 3 s | `varied` 70034462 |
| Two vectors began together. Rounding put the second that contains the onset into the second vector's earlier peak | Only seconds that ended before the onset count, which also replaced a margin before the alert's time | `varied` 70138539 |
| A new driver lacked the inferred vector, after a loss of all disks or a pause. It then inferred another one, and measured its own leases' links with that | A lease with the incident's own identifier restores the vector | `varied` 70137858, 70159964 |

The `irregular` schedules then found three innocent limits:

| Cause | Change | Seeds |
|---|---|---|
| The stored peak omits a flood that only one other member measures, so its tenth was too small | The offered rate counts too | 70147379, 70151379 |
| Uploads were checked before the incident had measured any rate | They wait for a named entry or the fourth round | 70188882 |
| A mixed flood gave the legitimate vector a majority. That vector was steady and matched `observed_pps`, so it passed as an undated flood | The inference records that the flood had an onset, which rules that out | 70188787 |

Two changes for a first flood that barely doubles the victim's whole traffic were dropped. Pooling the
samples of several rounds left `early` 70115487 (69 pps beside 60) failing in 8 of 8 timings. Letting
the watcher choose the first vector was not built: under a false alert, any legitimate vector that
doubles would be limited.

## Still missed

- A vector that began before the incident's onset and was not inferred counts as legitimate.
- Legitimate traffic of a new vector that starts during an incident and reaches a tenth of its peak
  passes the flood test.
- The tenth is taken of the rates measured so far. While the flood bypasses the victim's probes and is
  not named yet, a much smaller legitimate vector that starts is limited (`irregular` 81152799).
- A first flood that does not double the victim's whole traffic may leave the vector pending. So may
  a lone flood of under 10 pps (`varied` 291).
