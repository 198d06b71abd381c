# Innocent links were limited for good within the budget

Found by a tester (a model) on real daemons. After a change of route, a reentry, a paused transit manager or a flood that had ended 43 s earlier,
clients at 1.15 to 1.4 times the peak lost 83 to 98%. The rule stayed even after the operator declared 30 times the load as the capacity.

**Cause.** The load added each link's 60 s peak, whenever that was and whichever packets it repeated. Renewals never consulted the gate.

**Fix.** The load is [measured for one interval](gate-load.md), and only first entries add up. A lease's flood time advances only up to the last
load above the budget.

**Cost.** A flood that falls below the budget loses its rule after 65 s, and is proposed. An entry that appears beside limited ones is ordered one
round trip later if the victim's own samples are within the budget.

**Tests.** `GateLoadTest`: `*CountOnce`, `PausedTransitMemberDoesNotDoubleTheLoad`, `EndedFloodIsNoReasonToLimitANewService` and
`RuleEndsOnceTheOperatorDeclaresAmpleCapacities`; `GateSnapshotTest`. Only the last reproduces the paused manager's round.
