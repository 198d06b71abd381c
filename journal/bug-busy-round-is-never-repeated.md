# An ended flood was never named if its round got `busy`

**Found by** a tester, a model. 72 alerts exhausted one link's lookup budget. Of 12 floods that had ended before their alerts, 4 to 8 never got an entry, and `unreached` was empty.

**Cause.** An interval of the history was traced once. Only the end of an outage queued it again, and a busy or slow member has none. Each round replaced the list of unreached members.

**Fix.** `MissedRounds` keeps each round that a member refused or answered too late. Its time is queued again after 1 to 3 s, or 4 to 12 s if the incident already has an entry, and the
member is listed until that round has run. A late member must first have answered another round. Repetitions wait while the alliance is congested.

**Cost.** One more round per missed interval of 5 s. A member stays listed for some seconds after it has recovered.

**Limit.** After 55 s the samples are too old, and the member leaves the list. A takeover loses the list, but traces the whole history again.

**Tests.** `SlowRoundTripTest.BusyHistoryRoundIsRepeatedAndListedUntilThen`, `BusyMemberStaysListedWhileOnlyNewerSamplesHaveItsAnswer` and `EndedFloodOfASlowMemberIsNamed`.
