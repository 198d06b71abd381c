# Entries behind a limit

**Partly superseded** by [decision-core.md](decision-core.md). There are no suspect links; samples now come only from
limited links.

## Problem

While an entry's member is down, the flood is limited at a fallback or at its reentry, often to 1 pps.
When the member returns, the victim gets ten of its packets in an evidence window and needs sixteen.
The limit never moves to the entry. Seed 180463 needs only one partition for this. A rule whose
enforcer has died hides an entry from a restarted manager in the same way (143836, 160721).

## Options

The last two were built.

| Option | Assessment |
|---|---|
| Let a fallback pass more | A 1% entry needs 160 pps through it, whatever the victim tolerates |
| Lift the fallback when the member returns | Sends the whole flood to the victim, again each time the member flaps |
| Send the boundary's old samples again | Works for 60 s, and not for a flood that moves behind the limit (159755) |
| Sample at the suspected entry | The first version. Answers already report each link's rate, so a link with an excess and almost no matches points at itself. See below for what it discloses |
| Notice the suspect in that way, but sample at the limited links | **Chosen for multihomed prefixes**; the previous row is used for all others |

It fixed 23253, 31642, 34831, 47024, 47034, 85055, 130027, 139574, 143836, 160721, 180463,
189534 and 194068, each in three timings. Restarting the backoff for a new suspect was part of the same
change, and fixed 97213: a repeated packet needs 16 buckets, which took 10.1 s with rounds 4 s apart.

## Trust and disclosure

Another member now chooses samples. With rates attached, it could inflate a third member's outbound
link into an ingress, so the samples have no weights, like uploads. The price is a few seconds more for
an unprobed entry.

The first version let any member sample any link for traffic to its own prefixes. For a multihomed
prefix, that showed one provider the headers that go through another, without any incident. Now a
member returns only packets that match a lease which the requester has in force on that link, and
`share_samples = false` refuses even those. A member may still sample all of its own links.

The restriction broke 172592, where the limited link's probe is down and the entry's is up. Such a limit
now passes at least 10 pps, which confirms an entry with a sixth of the link's traffic in one evidence
window. Smaller entries there, and an orphaned rule at another member, stayed undetected (725267, 765032,
779729), as did a path with no limit and no working probe of the victim (focused 1090289, 3290432). So
the restriction now applies only where it protects someone: a member that is the destination's only
protector in the roster may sample any link.

A probe samples at most 1,024 prefixes on request, so the manager's rate limit keeps other members from
using them up.

## What the first version missed

| Seed | Cause | Fix |
|---|---|---|
| 159755, 169763 | The victim's last working probe was on the limited link, which is never sampled. With a sampled duration of zero, no link looked hidden | Use the rates' 2 s window if a limit is in force |
| 164725, 160721 | Suspects were ignored for a driver's first 2 s, while rates cover the whole subnet. After a takeover the next round came 5 s later | Exact rates count at once, and rounds stay urgent until they arrive. My first guess, that short rounds cleared the list, was a real fault but left 5 of 8 timings failing |
| Focused 1080150 | An outbound link's 107 pps over a baseline of 34 needs about 500 samples, and rounds had backed off by then | Link rounds back off by 1.25 instead of 1.5. Clearing their tally at each new limit first seemed to fix it, but discarded 1.7 s of samples and left 1 of 8 timings failing. Dropped |
| Focused 3630328 | **An innocent limit.** A resumed probe's samples were up to 9 s older than their times. The driver capped that error at 1 s, so they matched only their own link and looked like an unprobed entry | Such a batch is dropped |
| Focused 5382799 | Three links on one path returned the same packets, which then counted as repeated, so a reentry was named as an ingress | Each input is kept only from the first link that returns it |
| Focused 3150221, 43666 | With its own probe down, the victim sampled only a detour that leaves it | Its inbound member links are sampled too. Keeping rounds urgent for any suspect was dropped: rerouted legitimate traffic is a suspect too, and in a unit test an extra round during its move limited it |
| 21251525, focused 5360670 | A round of 0.1 s, or a victim without samples, predicted too few matches to tell whether a suspect was hidden. It kept its earlier state, so a new one waited 5 s or for good | Such a suspect is sampled, since those samples could not name it either. This replaced the first row's rule and the memory of earlier rounds |
| 619957, 648743 | A flood that bypassed the victim's working probes left its rate low, so rounds were 5 s apart when its probe returned | A suspect keeps rounds urgent while the victim's measurement is incomplete |
