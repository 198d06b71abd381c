# Aggregates misjudged their hosts

Found by an independent tester (a model), without faults.

**Cause.** An aggregate was judged as a whole, and took its hosts' place whatever its rules did for them.

**Invariant.** An aggregate only saves rules. It stands in for a host as far as it limits that host's flood about as well as
the host's own rule, and a prefix rule exists only for a flood of many hosts or at a member without room.

| Code | Restores | Bugs |
|---|---|---|
| `limit_planner`, `unlimited_hosts` | A host that the prefix's rule does not protect keeps or gets its own | [Busy host](bug-aggregate-with-busy-host-passes-floods.md), [second flood](bug-aggregate-hides-second-flood-of-many-hosts.md) |
| `aggregate_scope` | No prefix rule for a flood of few hosts | [New flood](bug-prefix-rule-for-flood-of-one-host.md), [remaining flood](bug-prefix-rule-outlasts-floods.md) |
| `enclosing_rules` | A host decides from its own traffic what a wider rule means for it | [Later host](bug-host-within-capacity-aggregate-not-limited.md), [fallback](bug-capacity-aggregate-prevents-fallback.md), [crowd](bug-outlier-limits-innocent-link.md) |
