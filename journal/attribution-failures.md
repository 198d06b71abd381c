# Wrong shares, transit links and hidden entries

## Problem

Among the failing schedules of the release campaigns, 126 showed a wrong share (L1), and 35 named or limited an outbound
link for transit (P2). A further 9 limited an outbound link that had only clients of its own, about 15 released an
outbound limit late, and about 30 missed an entry behind a reentry. Most had one fault in common: two measurements were
compared although they covered different times or different packets.

## Shares

A share was the entry's highest count so far, over the sum of all entries' highest counts. The peaks of a flood that moves
add up to a multiple of the flood. In a flood's first second, probes close their slices at different instants: two links
with 75 and 150 samples had counts of 417 and 50 pps.

| Option | Of the 126 schedules |
|---|---|
| Normalize each entry's highest share | Not built. A constant entry still shrinks whenever another moves |
| The whole incident's packets | Not built. An entry that appears after an hour shows 0.1% while it carries everything |
| Per round, the samples' weights plus each rule's estimated drops | 35 fail. A signature's count starts at its first query, and a limit at a reentry drops another entry's packets |
| The weights until the first name, then every listed link's count, with the unlisted traffic in the total | 25 fail |
| The same with the larger of count and weights, and uploads weighted by their duration | **Chosen.** 17 fail |

Rounds decay with a time constant of 60 sampled seconds, and those after the flood are left out. A member's rates are
averaged over the rounds that it answered, so an outage does not lower its share.

Of those 17, 14 were the checker's fault: its lower bound counted packets sent after the listing. One showed 0.062 for
186 of 3,069 samples and was expected to show 0.348.

The next campaign, with a stricter checker, failed 52 of about 98,000 schedules. Three causes were my own regressions.

| Cause | Correction |
|---|---|
| An entry that its own member limited before the victim's verdict was taken for hidden, and got its peak for all earlier rounds | Only an entry without confirmed samples is hidden |
| Retransmitted SYNs made a link's packets "repeated", so a first entry and its reentry divided each sample | Copies that fit one path are ordered like one packet |
| Clients that reenter on a limited link stood for its dropped flood, which then left the total | At most the upstream entries' counts reenter |

The campaign after that failed 35 of 139,420, mostly with SYN floods in their first seconds.

| Cause | Correction |
|---|---|
| Three quarters of a round's SYNs are answered ones, which are a second older. Behind a new limit they had the earlier mix | Shares count only the uniformly drawn samples |
| A new driver took every entry that its predecessor had not named for idle during 10 s | Inherited time counts only for the inherited entries |

Giving little weight to a first round that lacks one of the victim's probes fixed no schedule, and was removed.

## A member that is crossed twice

All but one of the P2 failures had a member with two departures, one arrival and an unprobed edge link. Either the packet
entered unprobed and returned observed, or the reverse, and the links' mean TTLs chose. Means over different packets cannot
show a difference of 1: in a first round, two links that carried the same flood reported 58.5 and 79.4.

| Option | Verdict |
|---|---|
| A margin on the TTLs | Not built: the error exceeds any path's length |
| Name no outbound link of that member | **Chosen.** The arrival leads to an observed entry, whose limit removes the same flood. It deleted about 90 lines, and 34 of 35 schedules passed |

The cost is that such a flood's unprobed first entry is no longer named. L4 never promised it.

The order of two observed entries affects only their labels and shares. It now uses a limit between them, then the exit's
member, and TTLs last. In 24 faulty schedules with a reentry, the listings that showed it as an ingress fell from 108 of
517 to 55 of 549, and those with the opposite error from 20 to 17. The checker tests neither.

## Outbound links

| Fault | Correction |
|---|---|
| Uploads have no rate, so the link's count less its member's inbound counts stood in. After a limit upstream, the inbound count falls first | The victim's own samples give the rate if they match the link. Otherwise the balance must hold across three rounds or a second |
| The fraction of the count that is not transit was one number per link. Own ACKs then kept a rule for SYNs in transit | One fraction per group. Traffic from a boundary upstream is transit too |
| An unprobed member link voided the balance | Its far end is counted |

I first blamed stale uploads for the late releases. Ignoring them fixed 2 of 13; the fraction per group fixed 10 more.

## Entries behind a limited reentry

| Fault | Correction |
|---|---|
| The reentry's limit removed the flood from the first entry's samples, while its clients took a direct route. 12 failed handshakes in 261 looked legitimate | The detour's handshakes are also tested alone. 7 of 7 such schedules pass |
| A reentry with a flood of its own was not sampled | Every limited link with reentries is |
| Link samples gave an outbound entry no rate | Their distinct matches per second are a lower bound, which the entry's own digests prove |

I rejected weights from the sampled member's counts: that member could then have an innocent outbound link limited.

## Shares in a flood's first second

A count covers the last second, and a round's samples up to 3 s. A new flood fills neither, and each by a different part.

| Fault | Correction |
|---|---|
| A limited link's count still included the time before the flood, while the other links' samples did not | In a watch's first second, the probe also reports the rate since its start. The flood began before its alert |
| A count was multiplied by 3 s, of which the flood had lasted 0.3 | It replaces the samples of a new watch only if it is twice those of the last second |
| An entry that was found later got its count, beside means that the time before the flood had diluted | It gets the ratio of the counts |
| Inbound samples lack an unprobed link's packets | They are partial, so counts supply the other entries |

The 14 listed `L1` schedules failed in 21 of 42 runs with three timings each, and in 11 after the first three corrections. The two builds also differed in other
changes. Shortening the window of `offered_pps` itself was rejected, because the rate test would read a burst of 0.2 s as a rate.

Seven schedules still failed, all because one round mixed figures from different times or sources:

| Seeds | Cause | Correction |
|---|---|---|
| `irregular` 220805671 | Hidden links got their latest rate for 3 s, and the others their samples of 0.5 s | Once counts are used, every link gets its rate of the last second. This replaces the table's second row |
| `varied` 211101960 | One link had a rate since the watch's start, and another only a diluted second | Such a round is skipped in the first 2 s of a name |
| `varied` 251106423 | Inbound samples lacked what returned on an unprobed customer link | Counts are used if an edge link counts packets and has no samples |
| `overrides` 850100467 | A rule had been lifted within the sampled 3 s | Likewise if it has under half of them while the total is steady |
| `overrides` 850100143 | Another incident's rule hid an entry from the history | An unnamed link with a dropping rule gets its count |
| `varied` 231106484, `irregular` 771300109 | Not traced: they vanished when the timings shifted | |

On a new seed, `early` 311000026, uploads raised one entry to its current count beside a limited one whose mean was still diluted. It now gets the
ratio of the counts too.

All seven pass at six timings. Failed: using counts whenever they exceed the samples. A young flood does that on every link, and the probes
answer at different instants, so two equal floods got 0.67 and 0.33. Preferring an estimated count to complete samples gave 0.60 for 0.67.

## What remains

- A packet that leaves the victim's member and returns is sampled twice, which doubles its weight.
- Copies of a packet that enters a member unprobed and also reaches it on a probed link cannot be attributed, and can get a transit link limited.
- Link samples prove at most about 500 pps. An outbound entry with a higher ceiling, behind a limited reentry and without
  a rate balance, stays unnamed. Its flood is limited at the reentry.
