# The gate's load

## Problem

The load was the sum of each entry's 60 s peak within one incident. Testers (models) showed that this is too low for a capacity that other
traffic shares ([bug](bug-gate-load-omits-traffic.md)), too high after any change of route ([bug](bug-gate-load-counts-twice.md)), and unused
without a complete profile ([bug](bug-missing-data-disables-gate.md)).

## Options

| Source of the load | Why not alone |
|---|---|
| The victim's count, plus the rules' drops | Behind a full link of unknown speed, a tap counts at most that speed, which may be under twice the peak |
| The entries' current counts | They miss a pulse before the alert, unprobed entries, and groups that no member counts |
| The samples' mean over the window | It lags a rise by up to 10 s. Added to a count, it repeats clients that have changed their port |
| A watch of the whole prefix at the probes | A watch stops the learning of all its hosts for as long as one of them has an incident |

These were rejected by reasoning, not by runs. The design takes several lower bounds, each for one time (`gate_load.cc`):

| Snapshot | Counted part | Sampled part, up to the count of all groups |
|---|---|---|
| Now | First entries' counts within 0.5 s of each other, or any one link's count | The rest of the samples' mean, plus the drops |
| Each time at which a link had its peak | The peaks of that half second | What each link has carried before and since |
| The start of the window | The samples' mean | |

The gate needs one result from them: the latest time at which a group was not within its budget. A verdict compares it with the link's oldest
sample, and a renewal caps its flood time with it, so the gate adds no state to a lease. The peaks' sums remain only for dividing a capacity
among rules, which must not move between pulses.

Traffic outside the incident comes from passive sample requests for the capacity's prefix, which the incidents of one manager share. They cost
1,024 samples a second from each edge probe, and a profile every 30 s. A host entry whose incident matches all of its traffic needs none.
Other incidents' drops come from their findings. Without them, two limited vectors would each look harmless and end after 65 s.

## Wrong guesses

- Detecting a restarted probe of the victim from its count in a query's answer. The test passed, but the schedules still failed. The victim's own
  measurement now gives the counted time, and a budget from all normal traffic, which has learned the flood too, is not used then.
- Dividing a capacity between an incident and all outside traffic in proportion. By calculation, a crowd outside the alert's vector would get almost
  nothing beside a flood of ten times its rate. The division now applies only between incidents.
- Skipping the drops of every incident whose filter intersects. Fragments intersect DNS responses, so a rule ended after 65 s.
- Leaving the order in a query as it was. It added the rules' peak drops to the samples, and limited a service 20 s after a flood.
- Using only the entries' counts without the victim's ceiling. In `visibility` 5099, 95% of a flood bypasses all probes of the victim's member,
  and only the upstream member's link counts it.

## Results

`bifrost-bench victims --rate-scale 20` in simulated time, one run per case, before and after:

| Cases | Innocent links | Entries missed | Legitimate packets lost | Time saturated |
|---|---|---|---|---|
| `--mixed`, seeds 77001 to 77120 | 6; 3 of 611 | 2; 2 of 109 | 3.05%; 2.64% | 1.7%; 0.8% |
| `--capacities true`, seeds 88001 to 88060 | 5; 0 of 232 | 4; 7 of 128 | 3.65%; 3.60% | 0%; 0% |

Seed 77026 fell from 21.0% to 1.0% lost, and 77068 from 29.3% to 0%. The three new innocent links are in 77041, where the samples give a false signature
beside a real flood at this scale, but not at 15 or 30. The three new misses are the flood of 88044, which fits its declared link and costs no client a packet.

## Left

- A ceiling that has learned a part of a flood raises the budget. In `floods` 5088 and 913370003 it is 577 pps for clients of 120 pps, and a flood
  with a header value of 400 pps is limited late or not at all.
- With only `capacity_bps`, a new UDP service beside a UDP service on one port is still limited above the ceiling.
- With the strict policy, the estimate of a rule's harm counts outside traffic at its normal rate.

## A flood that bypasses the probes

Fifteen listed schedules that had passed under the gate missed their deadlines with the fallback ceilings. In most, the victim's link and the flood's main
entry had no probe, so the measured load was a small part of the true one, and passed for one within the budget. A member with an unprobed way in and an unprobed customer link therefore gets no fallback
ceiling while its samples are partial, as before. That restores seven. A flood from another unprobed customer link is still underestimated: excluding those would turn the gate off wherever only the border has probes.
