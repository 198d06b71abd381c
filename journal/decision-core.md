# Verdicts from labelled packets

## Problem

Release 0.3.0 limited a link whose rate exceeded twice its rate before the flood's onset. Every failure added a clause
about onsets, stages or partial baselines, and real traffic still failed 61 of 150 runs. The broken invariant: a rate's
history does not say which packets are the flood. [decision-baseline.md](decision-baseline.md) compares both designs.

## Design

Three pure functions, and a driver that stores observations and settings but no conclusions:

| Function | Input | Output |
|---|---|---|
| `label_samples` | The victim's samples, handshakes and profile | Groups, each of which one rule can match |
| `find_entries` | The digests' matches in 10 s | Confirmed entries with each group's samples |
| `decide_limit` | One group on one link, and that link's counts | A verdict, a reason and a rule |

`plan_limits` derives every limit again after each observation, so a changed setting or a takeover cannot leave a stale
state. The only memory is the lease itself: samples create a limit, and counts keep it.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What is judged | A group on a link | The link as a whole: a decoy vector then condemns the clients of another. The incident's vector: an alert without one gave a rule on `any` |
| What keeps a limit | The probe's count, which is before the rule | Samples: a working limit passes too few to confirm its link |
| A reentry | Limited like any entry | Waiting for the first entry's limit needs the entry life cycle that this design deletes. Judging reentering and first-entry samples separately left both halves under 16 |
| Two class rules in series | Both keep their classes; an unseen client needs its third SYN | A plain rule downstream lost 28 to 55% of the connections |
| The rate test beside a labelled flood | Off below 4 ceilings at the victim | Always on: retries and crowds beside a flood failed every time |
| A link's share | Its 60 s peak | The current count once it is under a quarter of the peak. XDP drops before the probe counts, so the rule shrank itself: 16,300 to 1,150 pps in 10 s, and clients fell from 100 to 51% |

## Wrong guesses

Most were found by campaigns of 200 schedules in each of 12 families. The first failed 4% of its schedules, and the last 0.2%.

| Guess | Failure | Correction |
|---|---|---|
| A link's rate is its samples times their mean weight | Identical packets match on every link that carries one, so a clean link inherited the flood's weight | The lowest weight, and the link's own count when it has one |
| A flag per round says whether there is a crowd | It flipped between rounds, and the crowd's ACKs were limited | The ACK ceiling scales with the clients, at the victim and on each link |
| A rise is a rate above the running minimum | Noise started rounds without end | The mean |
| The minute before the alert is represented by its peak second | A smaller pulse on another link was missed | Steps of 5 s |
| The victim's own limited links need no sampling | Their entries vanished from the findings | They are sampled like the others |
| A partition's backlog is a rate | It exceeded every ceiling | The probe spreads it over the silence before it |
| No samples mean no clients | A plain rule fell to 1 pps when its link had too few samples to be confirmed | A rule is not lowered without samples |
| A leased filter is a signature, and an empty profile is silence | Upgrading the victim during a flood limited every clean link to 1 pps, in 4 of 4 runs on real processes: 0.3.0 stores no profile, and a flooded destination learns none. A partition at the flood's start did the same | Without normal packets a signature counts only on a link whose ceiling is that of silence |
| The victim's ceiling bounds every link | With one of its probes down, that ceiling lacked the wiped link's traffic | Only a complete profile supplies it |
| One outcome shows that a link's answers are visible | An equal SYN on another link supplies one, and the rule fell to that one client's rate | A tenth of the expected outcomes |
| The victim's ceiling shows whether traffic has risen | A probe that started just before the flood had learned it, and an alert without a vector named nothing | That test needs 5 s of learning |
| A reentry adds nothing to the total | A link with many clients and few reentering packets left the total, and a small entry got a share of 1 | Its own part counts |
| A fallback can end like any limit | It stayed 65 s after the real entry was limited | It ends once its samples lead to entries whose limits are in force |

A use after a move also duplicated leases. No unit test saw it; the history checker did.

## What remains

This list dates from the first campaigns. [rule-estimates.md](rule-estimates.md), [attribution-failures.md](attribution-failures.md)
and [progress-failures.md](progress-failures.md) supersede all of it but the first item.

- Clients that lose half of their ACKs upstream look like a flood. The `visibility` family has more innocent limits than
  under the old rule for that reason, although they lose fewer packets.
- A flood that is smaller than three times the link's clients, and copies them, keeps the allowance for first SYNs. Counts
  cannot show its end behind a class rule, because the rule makes clients retransmit; only handshakes that pass can. Such a
  rule removes little: 0 to 0.2% of 450 pps beside 430 pps of clients, on real processes.
- An outbound link can be named for transit. Its own rate is its count less its member's inbound counts, and just after
  a limit upstream the inbound count falls first.
- A flood that ends while its victim's or its entry's managers are down is not always named afterwards.
- A first entry behind a limited reentry can be missed, because too few of its samples reach the victim.
- A source signature can include a new client's /24 if no handshakes are visible.
- A plain rule on a link without clients rises to the link's ceiling for a few seconds when an overloaded victim answers
  none of its SYNs.
- Shares are estimates. They are wrong by up to 0.7 when a flood moves while its samples are hidden.

`tests/simulation/failed_schedules.json` lists the schedules that still fail.
