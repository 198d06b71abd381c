# Ceilings in the probe

## Problem

The rate test needs, for any prefix and vector that an incident may name, a rate that the link's normal
traffic stays under. It must exist before the question, survive a restart, fit in bounded memory on a link
with a million destinations, and never be too low because of sampling: a low ceiling limits an innocent link.

## Which keys

| Option | Outcome |
|---|---|
| Hosts only, summed for a prefix | Rejected by arithmetic. 256 hosts at 1 packet/s each peak near 4, so a /24 gets four times too much, and a /48 has no bound |
| Every prefix length | Rejected: 33 or 129 updates per host and second |
| Host, /24 or /48, and roster prefix; anything else is the lower of its parts' sum and its parent | Chosen. Both are upper bounds |

A key without an entry shares a default that behaves like an entry. Sampling error (4 standard errors) and
evicted entries raise that default, so neither can lower a ceiling. Eviction takes the lowest ceilings first:
by peak instead, a flood on many hosts would evict learned entries and lift the default at once.

My first version made an entry for every sampled host. With half of 2 Mpps toward 500,000 own hosts, the
table took 14 ms of CPU a second, nearly all for hosts with one sample. Hosts with up to 3 samples now count
toward the default (23 instead of 16 sample weights), and exact counts of up to 2 packets/s are left to the
margin. That took it to under 1 ms.

## How fast it rises

| Option | Outcome |
|---|---|
| Each minute's peak applies a minute later, doubling in 10 minutes | Built first. The promises protect a legitimate rise to 4 times the peak from 10 s before the alert, which this misses for 10 minutes |
| A token bucket of one doubling on the whole ceiling | Rejected by arithmetic: the margin doubles too, and a peak of 5 gives 60, above a flood of 10 times |
| That slow base, growing only above the margin, and an immediate raise to 2.25 times its excess | Chosen. A flood of 10 times stays above it for 10 minutes at peaks of 5 and 100 packets/s |

A raise waits 8 s, and a watch cancels it. It is stored at once, because a process that starts after a crash
cannot tell what followed, and the higher ceiling is the safe one.

## After an incident

A watch lasts for 90 s after its last query, and froze the ceilings for as long. Clients that rose from 100 to 330 pps after a closed incident
were named 30 s later, beside the next flood. A probe cannot take the end of the queries for the end of the flood: managers fail, and L4 holds across a close.

| Option | Outcome |
|---|---|
| A watch of TCP lets the UDP ceilings rise, and the reverse | Kept. A second flood whose alert is over 8 s late raises its ceilings, as it does without the first incident |
| The freeze ends 25 s after the last query, unless the last minute had a second above 0.6 ceilings | Chosen. With the 8 s of a raise, it covers the longest interval between rounds, 30 s. Clients that rise earlier stay unlearned for 90 s, because a flood during an outage looks the same |
| The same for profiles | Failed: an earlier flood had raised the ceiling to 460 pps, so the profile learned a later one of 50 pps |

## A prefix that is published again

A withdrawal discarded the prefix's ceilings, and the watch of its incident then prevented learning, so the next UDP flood stayed `undecided`.
A prefix now keeps them while it has been watched since its withdrawal, since the watch had frozen them anyway. Ending the watch instead would learn
a running flood as normal. Keeping them for a fixed time would give stale ceilings to a prefix that has moved to another member.

## Peaks

The peak is compared with the ceiling, so it errs the other way: an estimate loses 4 standard errors, and
a time under a second is divided by a whole second. Without that, one sample of a quiet host beside a flood
of 1 Mpps would read as 80 packets/s. A backlog from upstream is invisible as a stall; it shows as silence and
then a burst. Spreading every such burst would hide a pulse, so at most the ceiling's worth of each silent
second is discounted.

## Profiles

One reservoir for the link would lose ICMP at 2 packets/s beside UDP at 3,000, so each host and vector set has
its own, with equal shares of 32,768 headers. Threshold sampling keeps the total rate unbiased when hosts are
evicted. A test found 100 flood packets in a profile: the flood's last tenth of a second stayed under the
ceiling. A second is now learned only if both of its neighbors are under it too.

Peak heap and file size per direction with a million destinations: ceilings 13.1 and 1.69 MB, profiles 4.9 and
1.75 MB.
