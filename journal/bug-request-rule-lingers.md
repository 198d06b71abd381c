# A rule on the requests outlasted them

Found by an independent tester (a model). It was still in force 130 s after the attack, once with the link's probe down, and once
with the victim's own queries on the link.

**Cause.** Only a probe's count could show the end, and any count or drop counted as forged requests.

**Fix.** Without the probe, a current drop counter that stands still ends the rule. On a shared link, counts and drops must exceed
twice the victim's own matching queries, which its member counts in the same round.

On real daemons, the rule beside real queries ended 99 and 100 s after the attack in two runs, and in simulated time within 80 s.
Keeping the bound through a probe's outage did not change that. A late report of the attack's last drops is suspected.
An expected-failure unit test did not show it: there the rule ended after 68 s.

**Cost.** Forged requests below twice those queries, or without a probe below the rule's rate, keep no rule by their count.

**Test.** `DropCounterEndsTheRuleWhileTheProbeIsDown`, `OwnQueriesDoNotKeepAnOrderedRule`.
