# Checking L1 to L4

## Problem

The checker of 0.3.0 had taken over the daemons' heuristics as exemptions: an entry was `minor` up to
three times its baseline, a level first step counted as legitimate, and so on. It accepted a limit
whose destination overlapped any flood that had ever entered there, and looked at a rule's rate, not at
its drops. A schedule that ended before a deadline passed.

The replacement was written by a model from the promises and the lab's ground truth, without reading
`src/incident`, `src/evidence` or `src/profile`. It keeps the trace, `unreached`, store and P5 checks
of [history-checker.md](history-checker.md).

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where rates come from | Only the routers' counts: a stalled router reports a burst, which would become the peak that L3 demands | Peaks from the scenario; deliveries, answers and drops from the routers |
| What a rule matches | Reasoning about each pattern field a second time | 256 packets drawn from each flow, through the rule's filter |
| When a deadline starts | At the alert, if the conditions hold in the next 10 s: a marginal entry's 30th answer then arrives at the deadline | When the conditions have held for the preceding 10 s or less |
| A schedule that ends too early | Failing it: a fault that ends in the last second would fail a correct product | `unchecked` in the report; the simulator plays it again, 31 s longer |
| Mutants | A decorated router: the real driver reacts to it, so a mutant is no longer one fault | An altered history whose traffic is recomputed as a fluid. The unit tests use the same model |

## Contradictions in the promises

[promises.md](../docs/promises.md#traffic-that-cannot-be-told-apart) lists seven pairs and their
amendments. A pair counts only if L4 demands in one world what L2 or L3 forbids in the other.

- The smallest amendment for the first pair excludes only a rise to ten times the peak. That leaves no
  band: 9.9 must be spared and 10 limited. A probe's seconds are not the checker's, so a burst of one
  second can be measured at half its size. That gives 5, and 4 with counting error. A factor of 2 would
  have matched the planned ceiling, and had no other argument.
- The limits of 10 minutes in L4 and an hour in L2 are chosen, not derived. Some such limit must exist, since
  otherwise no growth is ever protected.
- A flood of 10 pps on a silent link is the first pair at a small scale. It is resolved for the
  legitimate side, where the harm is smaller: a peak counts as at least 5 pps.
- Refused: a destination without legitimate traffic. Every flood then has a header value, and L4 applies.
  L2 protects nothing there, so there is no pair.
- Refused: L4 (c) on a link without visible answers while the victim answers others. A saturated victim
  answers a uniform sample, so a crowd on that link would have had answers.

## Wrong guesses

| Guess | How it showed | Correction |
|---|---|---|
| A tolerated rate excuses a missing limit until 30 s after it was lowered, and from half the flood's rate | `installs-nothing` passed 17 of 100 `operator` schedules. The two 30 s added up | The deadline runs from the lowering; the factor is 1.25 |
| A manual policy excuses every missing limit | It still passed 6 of those 17 | Only until the approval |
| The scenario's flows are all the traffic | A rule on `tcp_ack` was reported as matching nothing, and an ACK flood had a header value | Handshake ACKs are streams of their own |
| Handshakes make all of a mixed flood due | A `rate` violation for its other seven vectors | Each vector is a flood of its own |
| 256 packets show every source of a flood | A rule for the tail of a Zipf pool was reported as innocent | A link's innocence ignores the rule's sources |
| Probes around an unprobed entry always single it out | Packets that leave, reenter elsewhere and cross the first network again match the same probes as the reverse order | That entry is not due |
| Any probe of the victim will do as the record for a header value | Only the last one is known to have seen all clients | That one. The rate condition still accepts any, since the entry's own probe has the peak |
| A reentry's rule must go when the limit upstream leaves it nothing to drop | No promise says so while the flood still crosses the link | It must go after the flood |
| A named entry's samples are from its flood | Shares that were right for the seconds after the flood failed L1 | The range covers every second |
| An incident has its alert's destination | Names in an incident that had absorbed other hosts failed P2 | Names are judged by the incident's destination, rules by `scope` |

## Results

Of 300 schedules without faults (`clients`, `floods` and `operator`, seeds 1 to 100), each mutant failed
all in which a predicate that does not use the checker's conditions says that it matters.

| Mutant | Matters if | Schedules |
|---|---|---|
| `installs-nothing` | A rule removed most of an answered SYN flood for 30 s | 138 |
| `limits-every-link` | Alerted traffic crosses a second probe | 186 |
| `limits-every-entry` | Only completing clients enter on some link | 91 |
| `never-withdraws` | Every rule was withdrawn 16 s before the end | 54 |

For `installs-nothing`, an unchecked deadline counts as a failure.

Seventeen scenarios were known to go wrong on the onset rule, and the former checker passed several. In the
simulation, this one fails all of them on that rule. Checking a history takes no measurable time beside
reading it: 0.09 s for both on 6,710 events.
