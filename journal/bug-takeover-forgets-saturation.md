# A takeover raised a plain SYN rule eightfold

Found by the simulator: `rate` in `backlog` 203, 771300067, `degraded` 240504311, 771300552.

**Cause.** A victim that answers every SYN is assumed to serve 8 times as many. Behind a limit it does answer every SYN, and only the
first driver had seen it saturated.

**Fix.** The driver's report has the new field `saturation_pps`, which earlier releases ignore. A driver without a report still starts
from the assumption.

**Test.** `IncidentTest.TakeoverKeepsCapacityOfSaturatedVictim`.
