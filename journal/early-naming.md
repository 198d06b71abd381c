# Names before the survey ends

## Problem

At 1,000 networks, limits took under 2 s and names 4 to 28 s. A limit follows the matches, but a round was evaluated only when
its survey had accounted for every member. [match-forwarding.md](match-forwarding.md) accepted that to avoid listing 950 members as unreached.

## What an early evaluation can get wrong

| Risk | Treatment |
|---|---|
| P1 | The missing members are listed as `pending`. The driver does not count them as failed, so they cause no takeover, recovery or backoff |
| A member's packets seem to enter at an IXP port | Such a port is no entry in a preliminary outcome |
| A reentry looks like an ingress | Accepted from 100 members on: the link is limited either way, and the list is corrected. A smaller alliance first waits as long as for a single missing member. An incident that knows a reentry gets no preliminary outcome |
| The gate and the test for a congested victim compare links | Such a round waits until the paths are complete |
| Shares | They are parts of all samples. The round's next outcome undoes what a preliminary one added |

The last row came from gated `varied` seed 7105019. Preliminary outcomes of all streams wrote rates that later ones could not replace, and an
entry kept 0.43 for 0.9. They are now also confined to the victim's own samples.

At first, small alliances waited only half the round's age. A system test with three members and round trips of 100 ms then saw a reentry in `ingress`
while a healthy member's answer was in flight. They keep the later preliminary outcome, because packet loss can delay many members at once, and the evaluation then waits 1 s or more.

## Options

| Option | Result |
|---|---|
| Evaluate when the paths are complete, or after a silence as long as the round's age | Did nothing for 100 alerts at 1,000 networks: all of an incident's entries were still named at once, after 3.8 or 6.5 s. We did not trace why; each answer restarted the timer, and an overloaded hub's unknown links add hundreds of members to the paths |
| Also evaluate 0.2 s, or a quarter of the round's age, after an answer with 16 matches on an edge link | **Chosen** |

`bifrost-simulate` on `generate --networks 300 --probes 1500 --incidents 6 --round-trip-ms 80 --duration-s 16 --traces 0 --flood-pps 6000
--samples-per-s 0 --background-pps 10 --gated --seed 5` named the twelfth entry after 1.12 to 1.89 s before, and after 0.38 to 0.57 s since.
That is one run in simulated time without CPU limits, and includes the change to unsigned surveys.

## A smaller first round

`bifrost-bench cost --first-incidents 2 --steady-incidents 0`, seeds 7 to 9, both builds at once at a load average over 50. Only the bytes are reliable.

| First round | MB in the first 3 s | Manager CPU | Limited, p50 |
|---|---|---|---|
| 4,096 samples | 17.9, 19.4, 18.3 | 0.85, 0.49, 0.65 s | 0.29, 0.35, 0.21 s |
| 1,024 | 6.2, 6.9, 6.5 | 0.59, 0.45, 0.58 s | 0.23, 0.23, 0.21 s |

I had expected the small round to double the time. It did not, because the smallest of the generator's 12 entries has 2.7% and expects 27 matches.
An entry of 1% expects 10, and would need a second look, which costs a round trip. If its flood has ended, that look must draw the same 3 s again, and
the present rounds only draw newer packets. Nor does the threshold for unexplained traffic suffice: 6% of such entries have five samples or fewer.
[sequential-looks.md](sequential-looks.md) has the second look that was built later.

Later rounds are sized by the remainder: 41 samples for an entry with 1% of the flood, among what still reaches the victim. This was not measured,
because at the lab's rates the remainder has fewer packets than that.

## The victim's part of the time to limit

A profile of one manager showed about 5 ms from the request for samples to their arrival, 7 ms for labels and the order, and 1 ms for sending,
against 30 to 40 ms of propagation. The signature search has since lost its repeated first steps and most of its sorting. A round of uploaded samples no
longer follows the first one, where it competed with other incidents. Neither gain has been timed on a quiet machine.
The log line of a first round gives these stages.
