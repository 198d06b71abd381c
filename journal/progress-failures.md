# Missed deadlines, gaps and late releases

## Problem

Of the simulated schedules known to break a check, 205 missed a deadline, 62 released a limit late and 9 lost one during
a flood. They were sorted by cause with a log line per round and per kept lease. Any change reorders a schedule's events,
and other changes to labels and paths were made at the same time, so the counts below are not each change's gain alone.

## Causes

| Broken invariant | Failure | Correction | Listed failures |
|---|---|---|---|
| Every retained interval of unexplained flood is traced while its entry can answer | The history was one cursor that ran backward from the alert. A flood that ended during an outage was never named | `HistoryQueue` holds the intervals to trace. A start, a takeover, a gap in the measurements and a member's recovery add to it | Deadlines: 205 to 129 |
| A count keeps a limit only if clients cannot explain it | The threshold was twice the clients that passed, but a plain rule drops clients and makes them send each SYN three times. One link had 59 pps of clients' SYNs against a threshold of 5 | The threshold is at least 4 times the link's normal peak once the count has halved | Releases: 58 to 9 |
| The victim samples every way to the destination | A stalled mirror kept its peak for 60 s. An entry under a fifth of the traffic that left on an unprobed link was never sampled | The current rate decides, and the directions take turns if their packet counts differ by 1% | `degraded`: 16 to 7 |
| The same | Inbound probes that miss or limit traffic offset that difference | With an unprobed customer link, a difference of either sign counts | `irregular`: 18 to 9 |
| A running probe samples its own prefixes | It learned them only from a manager | It stores them. The history also reads the inbound probes for the time before an outbound one failed | `default` and `focused`: 30 to 12 |
| A lease is judged by all that its rule drops | A new signature took its packets from the plain rule's count, and uploads raised a 21 pps flood's threshold to 34 | Every group without a rule of its own counts, and uploads do not replace the counts' judgement | Gaps: 7 to 2 |
| A sample dates its flood | A resumed probe stamped a backlog up to 40 s late, which restarted the hold | The earliest possible time counts | 2 releases |
| A profile is replaced only by a better one | A wiped probe's empty profile replaced the one with the signature | Profiles rank by being known, complete and older than 5 s | 2 deadlines |
| A plain rule passes enough to show its clients | Clients that moved behind a rule of 1 pps kept it with their own count | It passes 10 pps once its count has halved | 1 release |
| A guess is no observation | Without counts the flood was assumed to last, and each such gap justified the next | A gap under 20 s implies nothing | Releases in `degraded`: 3 to 0 |

## Rejected

- A hold of 60 s instead of 65 s would hide only the releases that were a few seconds late. Others never ended.
- The ceiling alone as the threshold: it can have learned the flood (1,866 pps on a link with 58 pps of clients).
- Sampling every destination until a manager connects would cover a wiped disk too, but keeps other networks' headers.

## What remains

- Most remaining misses are verdicts: a profile or ceiling that learned a ramp or the flood's first seconds, a second vector
  beside a labelled flood, and floods of 10 to 20 pps, which are under the ceiling's margin.
- A probe that loses its disk while its managers are down keeps no samples.
- Names are not stored. If all replicas restart after a limited flood has ended, too few samples remain to name it again.

With all changes to release 0.4.0, the 276 schedules have 43 missed deadlines, 3 gaps and 1 late release.
