# Black-box testing

**Partly superseded** by [decision-core.md](decision-core.md), which replaced the fixes that concern onsets and
baselines.

## Problem

The tests and the generated scenarios share the same assumptions: a flood at 5 s, an alert at
8 s with a vector and a matching rate, and little legitimate traffic. An operator follows none of
them.

## Method

Scenarios were written from the interface alone and played with `bifrost-simulate --scenario`: 321
that vary one or two parameters, 800 random ones with two to six networks, and 336 with a single
fault. About 50 also ran on real processes, beside captures written directly to the probes' feeds.

## Faults

| Input | Result | Cause | Change |
|---|---|---|---|
| A false alert beside 2,000 pps of legitimate traffic, 13 s after the probes started | The legitimate link was limited to 10 pps | Traffic without an onset counted as flood from 1,000 pps, or whenever `tolerated_pps` was set | Its rate must be within a factor of 1.5 of `observed_pps` |
| No vector; 3,000 pps of ACKs, and a SYN flood of 10,000 pps that was 1 s old | Vector `tcp_ack`, and no limit | The samples cover 3 s, and half of them were legitimate | Inference waits for samples at more than twice the baseline |
| An alert 195 s after a flood that began 10 s after the probes | Nothing named | The first 30 s merged into one rate slice, which hid the onset | A slice is no longer than the history before it |
| `observed_pps` of 45,000 for 2,000 pps delivered | Limited after 7.5 s | Under a tenth of the figure meant "no flood yet", although a saturated link delivers less | The threshold is 1% |
| Samples of an ended flood, at a victim whose probes did not see it | The entry was `minor` | Its peak was capped at the victim's, which was 0. Removing the cap was not enough, because the round that fetched the baselines had no samples | The samples are sent again with the onset |
| The victim link's probe frozen 0.1 s before the alert | Limited after 6.0 s | Each of four sampling calls and two rounds waited 1 s | After a timeout, sampling waits 100 ms for that probe: 3.3 s |
| 1,000 host alerts, a repeated alert, or `rate_scale` 1 | `bifrost-lab run` failed a correct run | Merged alerts had no incident events, their `copy_count` of 0 counted as a lost copy, and the policy's lowest rate was ignored | Corrected in the player and the report |

## The trade-off in the first change

Steady traffic on young probes is either legitimate or a flood that is older than the probes. Rates
alone cannot tell them apart. Guessing "flood" limits an innocent network, while guessing
"legitimate" costs the operator a new alert with `observed_pps`. The default is now the second.

## Not changed

- A flood that does not double the rate toward the alert's destination and vector names nothing.
- Legitimate traffic that starts on a new link with or after the flood is limited, and so is a large
  flow that starts just before it (30% of the flood, up to 3 s earlier). It has no baseline.
- A link that is both a small entry and a large reentry lost its limit for 10 s in one random
  scenario, until the samples from before the first limit left the evidence window.
