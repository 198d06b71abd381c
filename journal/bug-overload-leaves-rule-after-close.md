# Under overload, a rule can outlast its close (open)

**Found by** a developer, a model. In [runs with overloaded hubs](overload-goodput.md), the checker found 1 to 5 rules per 1,000 incidents that stayed for over 15 s after the close.

**Cause.** Only read. The member placed the rule on a query's arrival, and its answer was lost or came after the close. The victim then sends it only the close to all members, which an overloaded hub refuses.
The rule ends with its lease, after at most 60 s.

**Not built.** Precedence for the close of each incident with an unanswered round: at five times the capacity those closes alone would fill a hub. A close in reply to a late answer that reports a lease would cover the answers that do arrive.

**Test.** `UnreportedLeaseTest.KnownIssueRefusedCloseLeavesItsRule`.
