# Paths with unobserved links, and the kind of an entry

**Partly superseded** by [decision-core.md](decision-core.md), which replaced the changes of kind and the baselines.
Segments are still joined as described.

## Problem

Of the 168 schedules that failed the release check, about 60 had right baselines and a wrong reading
of the matches: a true entry listed as a reentry or a boundary, or a reentry listed as an ingress.
Several needed no fault, only unprobed links. The first reconstruction judged each member alone, with
one special case per earlier failure.

## Joining segments

A member with an arrival, no observed departure and an unprobed edge link counted as an exit. If the
packet had really left over a member link without probes, the next member looked like a second entry,
and the invented exit turned the true entry into a reentry (73549, 108245). In the other direction,
any segment without a sender could "explain" an unprobed entry, even one downstream of it (96495).

| Option | Verdict |
|---|---|
| More conditions on the per-member exit test | Not tried. Whether a departure is missing depends on the other members |
| Drop a start if any other start can reach it over unobserved links | Right for repeated packets, and used for them. For one packet it loses 103488, where the neighbor's only arrival is already used by an observed departure |
| Pair each missing arrival with the nearest missing departure | Rejected on paper: with two gaps, the first choice can take the only partner of the second, and the invented exit returns |
| Maximum bipartite matching of missing arrivals and departures | **Chosen.** A path has a handful of segments, and more than 8 are read as copies |

Samples with the same answers from every link are reconstructed once, so the extra work is done a few
times per round and not 4,096 times.

Two smaller causes were fixed in the same change.

- A path that crosses the victim's member twice is ordered by mean TTLs. A flood that has just started
  is in the digests before it is in the rates, so the first entry had a TTL of 0 and ranked last
  (147251, 148787). Such samples now wait for the next round. I inferred this cause from the timing
  and did not print the TTLs.
- A packet counted as repeated only if a round sampled it three times. Behind limits a round has few
  samples, so a flood of 100 distinct packets looked unique, and a dropped copy looked like a detour
  (5934, 90786). Probes see the flood before the limit, so a match in two buckets is the better sign.

After this change 9 of 61 seeds of these kinds failed. The simulator's timings had just changed too,
which alone made 65 of all 168 seeds pass, so that figure overstates the gain. Later checks replayed
each scenario with 4 or 5 timings.

## Changes of kind

The kind of a named link followed the latest samples, and a limit then removed the samples that could
have corrected it.

| Fault | Seeds | Rule |
|---|---|---|
| One round without the first entry's member made its reentry an ingress for good | 33826, 161926 | A sample counts only if the known first entries answered for it |
| A reentry with legitimate traffic never reached 90% reentered samples once the first entry was limited | 37982, 159668 | A link that stops flooding when its first entry is limited is a reentry |
| A change of kind replaced the link's rate with an older, lower one, and the limit was withdrawn | 129435 | A named link keeps its own rate |
| An outbound link that stands in for a reentry was limited for another flood in transit | 349047 | Only the reentry's part of the newest samples counts |
| A packet sampled at the victim's exit and dropped by an outbound limit had "no exit", so its reentry was an ingress | 352720, focused 1083839 | Any sign of a drop means that the exit may not be the delivery |
| My own regression: a boundary that became an ingress kept its transit's first entries, and was taken for their reentry | 541033 | They are cleared at that change |
| With repeated packets, an entry of 160 pps was taken for the reentry of an exit with 2 pps | Focused 2122390 | A reentry of copies has at most twice the exits' rate |

I first left out a rate check on the change from ingress to reentry, believing that 90% of 16 samples
was enough. A new unit test refuted that: two token buckets of the same rate ran in step, the second
passed only what the first had passed, and a link with its own flood of 1,000 pps became a reentry.
The first entries must now explain the link's rate too.

Generated scenarios outside the campaign's shapes found two faults in these rules, both on a link that is
a reentry and an entry at once. With 5% of its own (164 pps), the 90% rule demoted it; its own samples
must now show no excess. With repeated packets, it was too large to be the reentry, so the exit went to
a true entry of 37 pps, which lost its limit. The next entry now needs half the exit's rate.

## Outbound links from samples without a rate

[outbound-rates.md](outbound-rates.md) describes the design that replaced these rules after 0.2.0.

An outbound link's rate times its own samples' fraction is wrong whenever transit starts after the
samples or stops before them. Uploads were therefore barred from naming one, and an unprobed entry was
never found while the victim's probe was down (122334, 123367, 144127).

| Option | Verdict |
|---|---|
| Allow it when the victim's probes miss some traffic | Leaves the error in place for exactly those incidents |
| Require two evaluations some seconds apart | The tally mixes 10 s of samples, so old legitimate ones still raise the fraction |
| The lowest rate and the fraction over the same rounds | **Chosen**, but not enough: a narrowed limit downstream, or the member that supplies the samples, can remove the transit from them |
| The member's outflow less its inflow | **Chosen** as a second condition. Alone it misses transit over unobserved links, and probes measure at different instants |

The samples first had to span 3 s. With a 5 s wait for the round that notices the link, that missed the
deadline (352147). With 2 s it passes at 8 of 8 timings. The flood test still used the fraction of the
whole tally, which transit from before its limit diluted for 10 s (367735); it now uses that of the
same rounds.

A later campaign still found five innocent outbound limits, all in the focused profile.

| Seeds | Cause | Fix |
|---|---|---|
| 3080891, 3200014 | A resumed probe's backlog of up to 39 s counted as one round's traffic, so 2 pps were "delivered" at 34 | The backlog's duration is part of the rate's |
| 3260276 | 25 samples of a repeated transit packet had no inbound match; see "Repeated packets" below | The rate balance also applies to own samples that are a minority on the link |
| 3630328 | A backlog in link samples was looked up at the wrong time, and the balance counted a limit at once while the outbound average still held the flood | A limit enters the balance after 2.25 s |
| 3200553 | Uploads with a fixed budget under-sampled a burst of transit | A minority of the link needs rates that are 3 s apart |

### A stalled probe's rate

Seed 1029211 limited an innocent link in 4 of 10 timings. I had assumed that every rate is an average
over 2 s. A paused probe closes one slice for its whole pause, so its average held a transit flood that
had been limited 2.7 s earlier, while the uploads showed the new mix: 22 pps were read as 104. The
report's packet count divided by its rate gives the window. I considered requiring samples over that
longer window, but an uploader with a fixed budget under-samples the flood in it. A window above 2.5 s
now encloses nothing; 0 of 10 timings fail.

### Members without transit

This shortcut was removed again, because it limited an innocent link in seed 21380256.

The 1.5 s of samples before a rate only exclude transit that has stopped. Where the arrivals, before any
limit, are at most a tenth of the link's rate, there was none. The 0.5 s after the rate remain, because
two probes close their slices at different times. Failing timings fell from 4 to 1 of 10 for 1125379,
and from 3 to 0 of 24 for focused 39400. Adding the arrivals of members behind a link without probes
took focused 3350202 from 10 to 0 of 24. I did not extend the exemption of a victim without samples to
one that sees little (630568): a first round's rates are estimates, and their error could pass the
balance.

### Found by reading

No campaign had shown these two. Each has a unit test that limits the wrong link without the fix.

| Fault | Fix |
|---|---|
| A named link counted as flooding whenever its whole rate was high. A minute after an outbound entry's flood had ended, a flood in transit restored its limit: a fallback that the member had not allowed | After the hold time the link is a candidate again |
| Transit over a member link without probes is part of the rate balance. An upload from before the flood then named the link at once | The exemption from waiting subtracts what the members behind such links receive and do not visibly forward |

Transit that starts within the hold time still prolongs the limit. Behind that limit there are too few
samples to tell it from the entry's own flood.

### Entries that were missed or released early

| Seeds | Cause | Fix | Failing timings |
|---|---|---|---|
| Focused 3062074 | A resumed probe's backlog of 72 s stayed in the tally for 10 s, and its weights cut the entry's fraction to 0.02 | A backlog's age counts toward the window | 4, then 0 of 24 |
| Focused 3570550 | A flood in transit raised the bound on an unknown baseline above the entry's own 72 pps, so the limit ended after 60 s | Transit adds at most the baselines of the minor entries that may cross the link | 22, then 0 of 24 |
| Focused 31102 | A new driver adopted an ingress lease and kept the inherited boundary | The lease promotes it | 7, then 0 of 24 |
| 668792 | A refused ingress kept old evidence once its samples counted as reentries | They renew it | 10, then 0 of 10 |

The counts compare builds before and after all changes of these four sections together.

The next campaign found that the victim's own samples were weaker evidence than uploads. Behind a
fallback, 120 pps arrived as 40 against a threshold of 54 (1209230), and older samples that could not
contain the entry diluted it (focused 5002392). Link samples did not help, because a link with a third
of its expected matches does not count as hidden. Own samples now get an enclosed rate too. It is used
only when the delivered rate shows no excess and the rate balance exceeds the threshold by itself.

Three more links without history lost their limits after 60 s, because the bound on their baseline was
fixed at naming or lost with the managers (focused 5081506, 5301206, 5442143). It now follows the minor
entries, or the far end of an outbound link. That figure names nothing, and it is at least a quarter of
the victim's baseline. Subtracting what the victim still receives would have been simpler, but a narrowed
rule passes the link's own legitimate traffic.

Seed 1472381 has no far-end probe, so the minor entries bound outbound links too.

In focused 6320623 an understated victim baseline got an innocent link limited. I tried to refute it with
the minor entries' baselines, which left 1 of 10 timings failing instead of 4. I dropped that once the
profiler marked such a baseline as partial.

In 1493141 a resumed probe's first answer still had the rate from before its pause, which promoted and
limited a reentry. I first blamed an average over the stall, and guarding against that changed nothing.
The grace period now restarts with the first rate after an outage.

In 1464185, a limit at the reentry dropped most link samples before their path was
whole. The outbound entry kept a fraction of 3 in 600 pps, the incident seemed to have no flood, and the
limit ended. A limited outbound link's whole rate now counts for that test.

In focused 5290063, an enforcer installed two limits and could not confirm them, so the balance was
-480 pps and refuted a true entry. Such a deficit no longer refutes the victim's own samples. I left it
in force for uploads and link samples, where the balance is the only guard against chosen samples.

## Repeated packets at an unprobed entry

A copy can match an outbound probe at the edge of the search window and miss the inbound one. The guard
against that ignored every member that received any repeated packet, even of another flood (focused
26772). I first lifted it for matches in three buckets, of which one lies inside the window. That fixed
floods of one packet and not those of 100 (316525). The rule that replaced it is shorter: the sampled
copy's own path is always whole, so the guard is needed only if the sample has a second start.

That argument was wrong. If the sampled copy enters unobserved and then joins the other copy's path, there
is no second start, and 1% of a transit link's samples named it (focused 3260276 in 2 of 24 timings,
4260641 in 6). The rate balance missed both: 4 pps are within its noise, and in 4260641 a real unprobed
entry satisfied it. Assuming a second start wherever a downstream member has an unobserved link would
have brought back the first guard's misses. The tally now discards a repeated sample whose input arrived
at the member for any sample in the window, and neither seed fails in 24 timings.

Copies that enter at two members joined by an unobserved link remain undecidable from matches (focused
9189). Only the two members' rates differ, and at a flood's start they differ for transit too.

## A flood that returns to its member

A member refused an outbound limit if the samples had any inbound match. A packet that enters unprobed,
leaves on an edge link and returns always has one (focused 45518). On an edge link the member now
counts departures against arrivals, and assumes one departure if it has an unprobed member link.

The requester must also choose which of the member's two departures lacks an arrival. I took the higher
mean TTL, and that limited the victim's own delivery link, an innocent one (focused 2122089, 2060004).
Before a probe counts a filter exactly, its mean rests on one packet's TTL, so the two can be equal.
The exit must now have the strictly highest TTL and no more samples than the member's other exits.

## Rules that the router does not match

FlowSpec's length includes IP options and a sample's does not, so a flood could match a narrowed rule
at the requester and pass it at the router. The rule is now widened when the entry's samples keep
arriving. Samples alone would also widen it for copies that came through another entry, so the
member's rates must agree. A victim with only uploads has no delivered rate and does not detect this.

## Still failing in 0.2.0

| Seeds | Observation |
|---|---|
| 21380256 (17 of 24 timings with that shortcut) | **An innocent limit, and a regression.** As a transit flood starts, the outbound rate is 309 pps, the rate balance shows no arrivals, and all 22 samples are legitimate. No timing failed before the changes from "A stalled probe's rate" onward, and 2 fail without the shorter span of "Members without transit" |
| Focused 3216383 | A restarted manager cannot reach its enforcer, so it does not know an inbound limit that is in force. The rate balance is -330 pps and refutes a true outbound entry. That entry's own rule is still in force |
| Focused 5360670 | Uploads have a time error of 38 s for 5 s after a probe's restart and show only a boundary. The entry is named about 1.5 s late |
| Focused 6172908 | As 3216383, with limits that a cut-off enforcer installed and could not confirm. Assuming them in force would let uploads from behind a narrowed fallback name an innocent link |
| Focused 6183814 | No fault. The flood enters unprobed, leaves, reenters unprobed at another member and crosses the first again toward an unobserved link. Only a boundary is named |
| Focused 6473063 | The reentry's member is down for 8.5 s, and the unprobed first entry is named about 2 s late |
| Two generated scenarios that 0.1.0 passes | A link that is a reentry and a small entry loses its limit. Recording an excess of its own at any share of the samples fixed both, but kept a true reentry named in `ReentryIsRecognizedBehindLimitThatPolicyRaised`, probably because the mix after a limit was applied to the rate from before it |
| Three more that 0.1.0 passes | A reentry is limited while its first entry, with 900 pps of legitimate traffic, shows no significant excess. A reentry of one repeated packet keeps its limit for over 75 s. An entry is not named in time. Not fixed |
| Generated scenarios without faults | Of 11 in which a limit is removed during its flood, at least 9 still fail. Not traced |
| 630568 (3 of 10 timings) | Faults at the victim delay the first usable round by almost 8 s, which leaves no time for samples that enclose a rate |
