# Open bugs without a test

Independent testers (models) showed each of these on real daemons. The causes come from reading the source. Unless a row says
otherwise, no fix has been tried.

| Trigger and effect | Cause |
|---|---|
| The victim's upgrade changes an incident's identifier, and an ingress of 0.4.0 installs a revoked rule (one run) | That release keeps a revocation by identifier. Upgrading the ingress fixes it |
| Managers are upgraded before 0.3.0 probes, and an innocent link is limited | [Not reproduced in five runs](bug-managers-before-old-probes.md) |
| A downgrade to 0.3.0 with a rule in force leaves nftables failing with "resource busy" | That release does not know the chain that refers to a rule's counter. The manual has the step that avoids it |
| A host that leaves an aggregate takes a redundant rule | Its driver orders every vector of its flood, also one that the prefix's rule limits |
| An aggregate's rule lapses between short pulses, since aggregates are judged by their hosts | `aggregate_scope.cc` subtracts hosts' peaks of other seconds from the prefix's peak |
| In a full table, a signature rule replaces a running flood's plain rule | Probably `blocks_signature`, which ignores the plain rule's remaining count |
| A retried approval installs a lease that ended with another's revocation | It is the same request as [a first approval of that lease](bug-retried-approval-lifts-revocation.md), which 0.4.0 accepts too |
| A DNS flood's rule ignores a `udp` incident's tolerated rate | `get_figures` looks up only the exact vector |
| `lease_accepted` is audited twice (2 of 6 runs) | Not traced. It may be a side effect of auditing leases that return |
| `doctor` passes although an enforcer lacks a link that the manager assigns to it | The enforcer reports only its own links. The warning for a pending lease is a partial fix |
| A manager exceeds 256 MiB or answers after over 2 s, at a load of three runnable threads per core | What remains of [a member's large answer](bug-large-answer-blocks-manager.md) and of concurrent uploads. The latter is not traced |
| With three managers and a partition, a restart restores the rule of a closed duplicate (by reading only) | See [the fix for two managers](bug-duplicate-restores-closed-rule.md) |
