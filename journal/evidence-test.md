# The evidence test

## Problem

A first round looks up 4,096 samples in about two buckets on every link. At a false-match rate of
2^-16 that is 0.125 false matches per directed link, or 150 over 1,200 of them. Some rule has to turn
matches into limits, and it must hold against a requester that chooses its samples.
[docs/evidence.md](../docs/evidence.md) has the result and its derivation.

## Options

| Option | Result |
|---|---|
| Any match names a link | Up to 150 wrong links per round, by the figure above |
| A fixed count, such as 16 | Safe up to μ = 0.3, but the 1e-9 bound needs 20 matches at μ = 1, 52 at μ = 10 and 206 at μ = 100. Other users' traces reach those values |
| A tail bound with μ from the requester's own tally | Broken in a test: 100,000 absent packets were looked up in 64 real buckets, and only the false matches were submitted again. The link was **confirmed** |
| The same bound with μ counted by the probe | The same attack confirms nothing. **Chosen** |

The last two rows are `WrongConfirmationTest.ProbeTrialCountDefeatsResubmittedFalseMatches`.

## Checking the bound

An error rate of 1e-9 cannot be observed, so the test loosens the bound. It ran 5,000 evaluations of
1,024 absent packets against 64 buckets of the production hash and filter (μ = 1).

| Bound | Allowed | Wrong confirmations |
|---|---|---|
| 0.5 | 2,500 | 1,326 |
| 0.1 | 500 | 93 |
| 0.01 | 50 | 13 |
| 0.001 | 5 | 0 |

The bound is 2 to 5 times too pessimistic here. An exact tail would save about one match near the
real threshold, where each further match gains a factor of 20 or more, so I did not build one.

## The number of links

The union bound needs the number of directed links, and the roster lists none. Members could report
theirs, but then one member's claim would change everybody's threshold. A constant of 65,536 costs
nothing in a first round, where the minimum of 16 matches decides.

## How many samples

The smallest entry that matters carries 1%. It expects 41 of 4,096 samples and 20 of 2,048. With the
smaller number it would miss the 16 matches in about one round of eight, and need a second round
trip. The samples come from the 3 s before the alert, because a flood of 2,000 pps would otherwise
take 2 s to supply them.

## When to evaluate

Answers stream in, nearest member first. Acting on each at once would limit a reentry link, because it
looks like an ingress until the first entry's member has answered. Waiting for everybody lets one
frozen member add the whole 3 s timeout. A round therefore waits for all, but for at most 1 s when
only a few are missing. A reentry that is limited meanwhile is released later.

## Wrong guesses

- **A member that claims every sample** looked harmless, since it can only get its own links limited.
  But its invented exits turned the true entries into reentries and delayed them, and its invented
  rate would have raised `tolerated_pps` until every real entry was minor. Claims that a neighbor
  contradicts are now ignored, and the peak leaves out the largest member. My first contradiction
  check missed a liar whose neighbor was itself on the path; a unit test caught that.
- **Any unknown inbound link makes a boundary** was too strict. In the simulation, entries on unprobed
  edge links stayed unlimited although the only other way in was a peer that provably never had the
  packet. The check now follows the unobserved links upstream. Its first version forgot that an
  upstream *match* is also a way in, and named an innocent link in 2 of 3,000 schedules.

## A link count for any alliance

5,000 members with 15 links each have 150,000 directed links, so the constant no longer gave the stated bound.

| Option | Assessment |
|---|---|
| Sum the members' reported counts | One member could raise everybody's threshold, and an ingress has no such sum |
| Divide the error among the members, and each member's part among the links that it reports | Safe, because a member that understates harms only its own links. It needs a new field, and a default for 3ceab89 |
| **The roster's members times the most links that one may have** | Chosen. It needs no statement at all |

The tail falls so fast that the overestimate is cheap. Required matches:

| Members | μ = 0.125 (a first round) | μ = 1 | μ = 100 |
|---|---|---|---|
| Up to 8, and before | 16 | 20 | 206 |
| 40 | 16 | 21 | 208 |
| 1,000 | 16 | 22 | 212 |
| 5,000 | 16 | 23 | 214 |
