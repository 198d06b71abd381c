# An entry was `limited` while its rule dropped nothing

**Found by:** Testers, models, in three of the bugs of this list.

**Symptom:** The lease was `active`, its counter 0, the entry `limited`, and the victim received the whole flood.

**Cause:** Only an `announced` rule was compared with a measurement. An `active` one was believed.

**Fix:** An entry is `ineffective` if its link counts over twice the rule's rates, and no rule that could receive those packets has
dropped one for 10 s. A counter that has risen before may only be outdated, so it also needs the victim's samples to show the flood.

**Cost:** None. No decision reads the state.

**Tests:** `LimitStatesTest.ActiveRuleIsIneffectiveIfItDropsNoneOfItsFlood`.
