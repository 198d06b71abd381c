# Withdrawing a lease placed a fallback on a transit link

Found by an independent tester (a model), with `allow_fallback` at the next member downstream.

| Symptom | Cause | Fix |
|---|---|---|
| A lift, or the end of one of a member's two floods, limited the transit link for 60 s | The withdrawn lease kept its old `state_time`, so until its removal it counted as a limit that had been missing for 5 s | Only a desired lease can be unenforced, and a withdrawal sets `state_time` |
| A fallback outlasted the lift of its entry by 65 s | The link's count kept it | It ends if it faces a lifted flood, no unenforced limit and no boundary |

**Cost.** None measured. A fallback that another entry needs still limits the lifted entry's packets on that link.

**Tests.** `FallbackTest.LiftPlacesNoFallback`, `EndOfOneFloodPlacesNoFallback` and `LiftEndsFallbackUntilItIsRemoved`.

**Failed attempt.** The first fix overlooked boundaries inside the lifted entry's member, so a lift also ended the fallback of an entry whose
probe was down (`LiftKeepsFallbackOfAnEntryWhoseProbeIsDown`). Another independent tester (a model) found that, and
[two](bug-no-fallback-without-probe.md) [more](bug-fallback-ignores-vector.md).
