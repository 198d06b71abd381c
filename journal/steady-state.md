# Checks at the victim in place of rounds

## Problem

A limited flood cost 50 ms/s of the managers' CPU for as long as it lasted. Its driver asked the whole alliance every 5 s, planned about 12 times a second and
sent all findings to its standby at least once a second.

## Options

| Option | Assessment |
|---|---|
| Rounds only after a rise of the victim's rate | An entry with 1% of the flood is within the noise of the clients, and would miss its 10 s. Not built |
| Label the samples every 5 s, and compare the suspect rate with what the rules pass | **Chosen.** Rules pass 0.5% of the flood, so a new entry of 1% triples that rate. Where they pass over about 2%, rounds go on as before |
| An audit every minute or less often | A probe's ceilings thaw if no round watches them for 30 s. Not built |

## Results

`perf` on all managers of 40 networks with 10 floods of 3,000 pps, over 30 s from 12 s after the alerts. The figures are the samples below the incident's own
classes, in ms per second and incident, so they omit transport and the other members' answers. One run each, on a loaded machine.

| Build | Total | Plans | Periodic update | Labels |
|---|---|---|---|---|
| Before | 11.5 | 6.4 | 1.1 | 0.72 |
| Checks; a plan every 3 s and a poll every second; a bitmap in the signature search | 4.9 | 0.67 | 1.2 | 0.44 |
| Pushed counts; rate updates to the standby; an update every second; shared search steps | 1.9 | 0.35 | 0.23 | 0.29 |

I had expected the rounds to dominate at the victim. The plans did, at 0.5 ms each. What remains is spread evenly over labels, plans, the periodic update,
the gauges and polls. Below that, the chart's point per second and the check every 5 s would have to go.

## What the rounds had silently provided

Each of these broke a unit test. A skipped round must leave the driver's state as a sent one with the same result would.

| Symptom | Cause | Now |
|---|---|---|
| A working FlowSpec rule was replaced as evaded | The window still held the samples from before the limit | Only an explained round stands for later checks, and older rounds leave the window |
| Clients with delayed answers were named | Their last completed handshake seemed over 20 s old | A check without new failures advances those times |
| `flooded` alternated, and an aggregate became too wide | A count is pushed only every 10 s, which was also the flag's lifetime | A count holds until the next one |
| The driver checked its samples in a loop beside a reentry | Link samples waited for a round of the victim's, which was always skipped | An incident with hidden entries is never steady |
| A restarted standby took over | It received only rate updates | It asks for a report |
| A plain rule replaced the fourth signature | The slower poll let the previous signature's count fall first | The signature that the flood is leaving does not count |
| Aggregates kept their prefix rules | They need samples of each host | They are never steady |
| An unanswered SYN flood was not named after its link's clients had left (`operator` 230407233; no unit test had shown it) | The check applied the clients' completed handshakes to all SYNs, while a verdict uses only those of its link | An unlimited entry above its ceiling with mostly unanswered SYNs is never steady |
