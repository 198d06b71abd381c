# False rates and samples from one member

**Superseded** by [decision-core.md](decision-core.md) and [one-trip.md](one-trip.md). No member reports an onset or a
baseline any more.

## Problem

An ingress member repeats the evidence test, but that proves only that the packets crossed its link.
Legitimate links are protected by the flood test, which the requester alone applies. Since the links'
histories can date a flood and members supply samples, one member's answers affect that test for the
others. No simulated schedule has a member that lies, so these cases came from reading the code. Each was
reproduced by a unit test first.

| False report | Result | Fix |
|---|---|---|
| Ten links that rose by 200 pps ten minutes ago | A real rise of 200 pps of legitimate traffic elsewhere counted as corroboration, because links were compared one by one. The onset moved before that rise, and the legitimate link was limited, although the victim's history was complete | Corroboration is a rate: the rise without the largest other member's part. To revise an onset it must exceed twice the victim's own baseline |
| One link with five times the flood's peak and an early onset, while the victim's probe has no history | Only rises of half the largest were dated, so the honest ones were ignored. No link had a baseline, and legitimate traffic of a sixth of the peak was limited | If the corroborated rate is a fifth of the rise or half of the victim's peak, its links date the flood too, and the latest onset wins |
| A hidden link, whose "samples" are another entry's legitimate packets from earlier queries | They missed that entry's narrowed rule, so the rule was widened to legitimate traffic | Link samples do not update an entry that is limited and has a rule |
| An onset before every link's history, after a false alert; or an earlier stage from before the victim's history | Nobody could contradict it, a steady link lost its baseline, and was limited | Under an uncorroborated onset, a link with 60 s of steady history and no baseline is not named. The profile stores that flag, so it survives a takeover |

The threshold of a fifth also fixed focused seed 4381459 (8 of 10 timings failed before, none after), in
which a member with a quarter of the flood was the only second witness.

One guess was not confirmed. I expected old link samples to name a legitimate link by the peak rate of an
earlier burst. The test passed without a change.

## One member's word applies to its own links

Two holes remained while the victim's history was short or partial: a huge baseline prevented all limits,
and a false onset removed the baseline of a link with under 60 s of history.

| Option | Result |
|---|---|
| Refuse every single witness | Rejected. After several disk losses, one honest probe may be the only one that saw the flood begin |
| The ingress member refuses an order unless its own link's history shows a rise | Not built. It must accept when it has no history, and a link that doubled earlier does show a rise, so both holes stay |
| A single witness dates the flood for its own links only; a member's baseline counts up to the traffic that has not risen | **Chosen.** See [onset-model.md](onset-model.md) |

The price is that an honest single witness no longer unlocks other members' small entries. I expected many
missed deadlines from that, and the regression seeds showed one (focused 3070342), which the victim's
stored rates now corroborate. Most floods cross a second member or a probe of the victim.

A false alert is also checked less well under a partial baseline. If one honest member carries most of the
legitimate traffic past the victim's probes, its baseline is capped, so a rise that doubles only the visible
traffic counts as a flood. The victim cannot tell that member from one that lies.

[docs/security.md](../docs/security.md) lists what a member can still do. Its last two rows come from reading
the code and have no test.
