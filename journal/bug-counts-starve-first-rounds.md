# The counts of limited floods kept new floods unlimited

**Found by** a developer, a model ([the runs](overload-goodput.md)). With 250 lasting incidents, an overloaded hub's manager started 1,260 count reports and polls and 190 first rounds, and refused 450 first rounds.

**Cause.** Counts had precedence over first rounds. Their number grows with the limits in force, so each admitted incident left less time for the next. A refused poll was repeated every 2 to 5 s.
Both replicas of a victim also sent each close to each holder with that precedence.

**Fix.** Counts follow first rounds and surveys. A refused poll backs off for 4 to 16 s. An operator's rate or lift needed a count report for its nonce, so an order now fetches one itself
while its member's queries are refused. A standby's closes rank with those to all members.

**Cost.** While first rounds alone fill a hub, the rates of the limits behind it are not updated, and a rule lasts as long as it drops packets. If the replica that took a close dies during an overload, the rules can stay until they expire.

**Tests.** `LoadShedderTest.CountsFollowFirstRoundsAndPrecedeLaterRounds`; in `OverloadedRelayTest`, `OperatorsRateAndLiftNeedNoCounts`, `RefusedPollsBackOffUntilOneIsAnswered` and `OnlyOneReplicasCloseForAHolderHasPrecedence`.
