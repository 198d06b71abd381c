# The life cycle of an entry's limit

**Superseded** by [decision-core.md](decision-core.md). Limits are now derived from the current observations, and a
reentry is limited too.

## Problem

In version 0.2.0, 32 of 19,800 generated scenarios without faults lost a limit during its flood. Most
had a link that is both an entry and a reentry, or a flood of repeated packets. Three things combined:

- A change of kind from ingress to reentry ended the limit at once, and one round could cause it.
- Twice the first entries' whole limits were taken to explain the link's rate. A limit includes the first
  entry's legitimate traffic, so 305 pps "explained" a link with 36 pps of its own and 9 that reentered.
  That figure is an upper bound. It can justify not placing a limit, but not removing one.
- The way back to ingress needed a rate above the same bound, so the error was permanent.

The invariant that was missing: a limit ends only on evidence, taken before the limit, that its link has
had no flood of its own for the hold time.

## Options

| Option | Verdict |
|---|---|
| Demote only if the upper bound of the link's own samples is small | Not built. It takes about 1,300 samples for a link that carries the whole flood. A limit thins them, and samples from the first entry's probe contain no own traffic at all |
| Scale the link's earlier rate by the fraction that the first entry's limit passes | Not built. It assumes that a limiter treats flows alike, and the unit tests' token bucket does not |
| Hold every reentry's limit for 60 s | Not built. It is the simplest, but a misread reentry would keep its limit six times as long |
| Measure own traffic in the link's samples | **Chosen** for distinct packets |
| Compare the link's rate with its exits' rates | **Chosen** for repeated packets, whose copies match at every entry |

The kind is now only a label, and the limit has its own state: idle, ordered, blocked, limited or retired.
That variable replaced four fields that the entry table and the planner both wrote. Three special cases
went with it: a grace period for promotions, an exception for a probe's first 5 s, and the whole rate of
a limited outbound link standing in for the incident's total.

The first version fixed every lost limit among the 70 saved failing scenarios. Of a regression set with 81
failures, 33 remained, and none was new.

## What the first version missed

Later campaigns had new families of schedules and a check of the hold time. Each row's seeds passed after
its change; rows that were built together are attributed from their logs.

| Seeds | Cause | Change |
|---|---|---|
| Early 70026293, 70028363, 70030925, 70063617 | A round holds 32 copies of a repeated packet and hundreds of legitimate ones. The probe looked for repeats in a bucket's first 64 matches, so it kept 1 s buckets, and a narrowed rule never had 16 | It looks among the samples that match in two consecutive buckets. An order's evidence is selected after the rule's filter |
| Early 70029550, 70061462, 70136558; varied 70033049 | An exit of copies was assigned to a true entry, mostly because its reentry has no probe | A reentry's TTL cannot exceed the exit's. A link that never came near the exit's peak receives only a part of its rate |
| Varied 159, 70086910, 70103264, 70103694 | A detour began after the link's own flood, which was then taken for a misreading | The hold time starts with a detour that is newer than the naming |
| Varied 70103162 | The named entries alone did not double the victim's baseline, so none counted as flooding | The total is the delivered rate plus what the limits drop |
| Default 70104623, 70108000, 70108148 | A flood that ended while its rate was unknown was dated to the start of the outage | It is dated to the end |
| Varied 70120413 | An own flood near `tolerated_pps` fell under the rule for small remainders | That rule does not apply in the hold time |
| Focused 70109130 | A takeover lost the hold time | The driver's report carries it |
| Early 70132604, 70134939; varied 70137229 | A reentry's legitimate samples were multiplied by a rate that held the reentering flood | Its own traffic must pass the flood test by itself |
| Varied 70067263 | One repeated flood made every sample on the delivery link a possible copy, so a new detour of distinct packets was judged by unsettled rates | Rates decide only if one of the sample's entries carries copies |
| Default 80200467, 80305005, 80578368, 80630287 | A replica that had been cut off for a minute withdrew the other driver's lease on its own old rates | A lease that it did not know of restarts the hold time |
| Default 70181615, 80303534 | My regression. Uploads after a clock step caused short gaps, in which dropped legitimate packets restarted the hold time | Drops count for an idle link only after 10 s without a rate |
| Varied 70159207, 70160031, 80457305 | The whole flood ended, which was read as relief by the first entries' limits | A first entry must still flood |
| Varied 80581416, 80254771, 80978170 | Rates that lagged behind a limit or a flood's start or end showed an own flood | Copies count once rates have settled. A promotion needs the same evidence as a naming |
| Varied 70067722 | In a flood's first second, a reentry of copies was named as an ingress, because the probes' averages cover different parts of the flood | Rates do not refute a reentry within 2 s of its rise. A link that is also an entry of those copies may be limited a few seconds later |

Two faults were found by reading. A first entry's limit counted with at most ten times the requested
rate, so under the default policy's 100 pps its remainder got the reentry limited. And an entry between
pulses kept its rate but gave up its share, so the last one still flooding received all of
`tolerated_pps`. That explains a limit of 739 pps against a bound of 462 on real hosts.

## Wrong guesses

- I let the victim's samples show an own flood behind the link's limit, counting only those that match the
  rule. The unit tests' limiter passed the legitimate flow first, so it made up most of the samples and
  was credited with most of 3,600 pps. Such a mix now counts only once the first entries are limited,
  which bounds the error by their remainder.
- Early 70080459 looked like a lack of samples. The list of repeated samples was not sorted, and I had
  searched it as if it were.
- For varied 70067263 I compared entries and exits over one interval of their rate series. The same
  packets gave 315 and 845 pps at a round trip of 300 ms, and the seed still failed, so I removed it.

## Still failing

| Seeds | Observation |
|---|---|
| Varied 70032327 | A narrowed rule at the first entry misses a second vector of 9 pps, and the reentry is limited instead |
| Varied 80678227; early 70096150, 80503023 | Copies take two detours. A link's remainder includes both exits, which hides its small own flood |
| Varied 80682353 | The victim's link has no probe, and its own limited entry is not sampled, so a flood that evades the narrowed rule goes unnoticed |
| Varied 70201266 | Three unprobed links on one detour reverse the order of its entry and reentry |
| Varied 80901612 | A link with copies of its own and two detours loses its limit 16 s after its flood. Its shrunk scenario passes; the whole one is not traced |
| Early 81376598; varied 81028745, 81178780, 81378737 | A limit is late or ends within the hold time. Not traced |
| Varied 80476583 | A pulse begins and ends while its member is unreachable, and does not restart the hold time |
| Varied 70121727 | Copies of 1,000 packets are not recognized in a pulse of 2 s, so an entry gets a false first entry. Its limit ends 17 s after its flood |
| Varied 70104432, 70120080 | An own flood of 7 or 11 pps, just above its threshold, is limited as a reentry but not named as an ingress within 10 s |
