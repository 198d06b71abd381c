# The own rate of an outbound link

**Partly superseded** by [decision-core.md](decision-core.md), which replaced the rate estimator and the baselines.
The reading of paths still applies.

## Problem

An unprobed entry is limited on its member's outbound link, which also carries transit. Version 0.2.0
multiplied the link's current rate by the entry's fraction of the samples. The two figures describe
different times, so seven rules made naming wait until the samples probably enclosed the rate;
[path-reconstruction.md](path-reconstruction.md) has their history. All of them assumed that rounds are
evaluated in order and that an upload is fresh. In seed 21380256 a partition delayed the answers of
several rounds, and 11 pps of legitimate traffic were read as 78 and limited.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| Sort the tally's rounds | Addresses this seed, and keeps the waits and the assumption about uploads |
| Report the interval of the 2 s rate, and use the samples inside it | An upload's timestamps are uncertain by 4 to 6 s |
| Report a rate series, and take its minimum over each sample's uncertainty | Sound, but a flood would have to be about 7 s old, with a deadline of 10 s |
| Report one rate per matching bucket | Transit that starts within the bucket is in its mean, and may not be in its samples |
| Use only the member's rate balance | Cannot say which link or which kind of entry |
| Report the matching buckets' times and a rate series | **Chosen.** The probe that counts also dates the samples |

## The estimator

A packet on a link with rate r represents 1/r seconds. The own rate is the number of own samples divided
by the time that all of the link's samples represent. An uploader's fixed budget then cancels, which made
the rule for bursts unnecessary. Averaging r over the own samples would have the same mean, but one own
sample during a transit flood would outweigh a hundred others.

The probe's series has about 20 slices and under 110 bytes at 3,000 pps. The price of the lowest rate
around a bucket is that a pulse under about 3 s has no concurrent rate. The victim's own samples still
name it.

The balance reads the same series for the same interval. It returns a range, in place of three separate
exemptions for unconfirmed limits, unprobed member links and victims without samples.

## Each change's own gain

| Change | Before | After |
|---|---|---|
| Concurrent rates and the balance of their interval | Focused 3216383 and 6172908 fail | They pass, and no seed of the regression set starts to fail |
| The same with all later changes, seed 21380256 | 7 of 64 timings limit an innocent link | 0 of 64 |
| `circuit_id` | Three generated scenarios never name their entry | They pass |
| Copies are judged per link | Varied 70084809 names an innocent link; 70068070 misses an entry | Both pass |
| A copy counts once in the named entries' fraction | 7 of 8 timings of one generated scenario miss an entry | 0 of 8 |
| A member that is crossed twice | Focused 6183814 names only a boundary | 0 of 8 timings fail |
| A limit at the return passes 10 pps | Seed 1464185 fails in 8 of 8 timings | 0 of 8 |
| A slow link's long count, sampling at a loss of 25%, and the count's whole interval | Early 70095672 is late | 0 of 8 timings of its shrunk form, only with the third added |
| An inbound rise that an exit may feed needs a concurrent rate | Varied 80659020, shrunk, limits a reentry in 3 of 8 timings | 0 of 8 |
| An estimated TTL makes no outbound link a reentry | Seeds 80428697 and focused 70164096, shrunk, fail in 5 of 16 timings | 0 of 16 |

A delivered rate over at least 1 s, and counting the legitimate transit of named entries, have only unit
tests.

I also played 1,000 generated scenarios with many unprobed links, uploads and dead victim probes before
and after the first change. Of 693 outbound limits that both versions placed, 88 came over 0.5 s earlier and 30 over 0.5 s
later, at most by 3.6 s; the mean was 0.35 s earlier. Each version placed 8 that the other did not, none
of which the checker required. The 1,902 inbound limits moved by 0.4 ms on average. That is simulated
time, without the CPU time of the series. In 5,000 such scenarios both versions failed the same 11.

## Wrong guesses

- Four innocent outbound limits after early alerts looked like errors of attribution. The own rates were
  right to within 3%. A partial victim baseline near zero had overruled the links' correct baselines.
- I credited an unconfirmed limit whenever the balance was negative. A limit that starts inside the
  interval makes it negative too, and the credit then confirms transit. The deficit must now also hold
  just before and after the interval.
- I assumed that a stall is either a gap or one long slice. A stalled input is neither: a unit test showed
  5,990 pps for a true 1,000. Slices now record the input's lag.
- Removing the rule that compared a doubled link as a whole lost entries of 1.8 to 2.3 times the link's
  baseline. What that rule approximated is that legitimate transit is in the baseline, so it belongs in
  the rate too.

## Innocent limits of the first version

Fresh seeds found four (early 70174355, 80676447 and 80726384, varied 80779869) that my generated scenarios had
not. All had one repeated packet in transit, and each needed both guards to fail. I inferred the causes from
the estimates and the topologies, and did not print the balances.

| Guard | Fault | Fix |
|---|---|---|
| Dating | A repeated packet matches in every bucket, and I took the one nearest to its timestamp. With clock skew, the newest buckets then held only legitimate samples | A round with repeated packets counts as one bucket |
| Balance | A deficit was taken as proof of a limit, but the packets had left on an unprobed exit | An unconfirmed limit counts only at the victim's member, and a later confirmed one never |
| Balance | Over a bucket of 100 ms, it was mostly the misalignment of two probes' slices | It must also hold before and after the interval |

In irregular 81401093, 9% of a link's copies lacked their arrival in the first round. The filter had a port, so
there were no counts yet and the balance refuted nothing. A minority now waits for them.

## A baseline from the path

For a link without history I tried the lowest baseline among the links that its samples cross, at the victim or
in its own member. It fixed 4 of 8 missed entries of the restart family, but limited a legitimate link in two
unit tests with a partial victim baseline. I dropped it without finding out why.

## Parallel links

Answers listed unprobed links by peer. Two links that were each probed at a different end therefore
looked like one link without probes, and every entry beside them was a boundary.

| Option | Assessment |
|---|---|
| Compare the numbers of probed links | One probe at each end may be on the same link |
| Pair the ends by the samples that they match | Says nothing about a link that carries none |
| Pair equal link names | Names are local. Two members with `pni-1` and `pni-2` in different orders would limit transit |
| An optional `circuit_id` | **Chosen.** If it is absent or differs, the entry stays a boundary, and nothing warns about that |

## Copies

A copy of a repeated packet can match an outbound probe and lie just outside the inbound probe's searched
buckets. The old guard ignored a member that received any repeated packet. That hid true entries, and it
did not apply to a flood of 1,000 distinct packets in small rounds, where 21% of a link's copies lacked
their arrival. A sample with two paths and no exit is now known to be a copy from that alone. With buckets
of 1 s, at most about half of the copies in transit can miss, so a link's copies count if over three
quarters of them do. Requiring a matching bucket wholly inside the search window would be exact, but the
window is usually shorter than a bucket.

## A path that crosses one member twice

A packet enters unprobed, leaves the alliance, returns, and then is dropped or leaves on an unobserved link.
Its member shows one arrival and one departure, as for transit.

If it was delivered, the next member's missing arrival proves the second departure, and TTLs give the
order. If it was dropped, nothing in its matches does. I considered TTLs alone for that case, but the
member's own check would have to accept such samples too, and then accepts transit. The limit at the
return now passes 10 pps, so that whole paths arrive. With the default `min_rate_pps` of 100 they always did.

## What remains assumed

- Two members' series are aligned only as well as their clock offset is known. At a round trip of 300 ms
  they were about 0.25 s apart in one simulation. That matters for a balance that uses a far end, in an
  interval that contains a step.
- The balance covers a whole member. If it has an unprobed flood that is not yet named, and a narrowed limit
  downstream removes another link's transit from the samples, that flood can confirm the wrong link. No
  schedule has shown this.
- Transit that starts within an outbound limit's hold time prolongs the limit.
