# Under overload, a lease that the victim has not learned of lapses or outlasts its close (open)

**Found by** a developer, a model, in [runs with overloaded hubs](overload-goodput.md). Per 930 incidents, 6 to 12 rules stayed for over 15 s after the close (7 to 14 before that work).
In a backlog of 250 incidents, 6 of 1,500 rules expired without any renewal.

**Cause.** Inferred from the rules' times. The member placed the rule on a query's arrival, and its answer was lost or came after the close. If no round or poll reaches it within 60 s, nobody renews the lease.
The victim [polls refused members](bug-refused-rounds-repeat-without-backoff.md) only in a large alliance and up to 16; those incidents had 17 to 77 at their close. Such a member also gets only the close to all members, which an overloaded hub refuses.

| Option | Assessment |
|---|---|
| Precedence for the close of each incident with an unanswered round | Not built. At five times the capacity, those closes alone would fill a hub |
| A close in reply to a late answer that reports a lease | Untried. It covers only the answers that arrive |
| A member announces a lease that it placed itself, with an order's precedence, if no order or poll has followed in 10 s | Untried. It would end both symptoms, and needs a new message |

**Tests.** In `UnreportedLeaseTest`, `KnownIssueLapsesWhileItsMemberIsNeitherSampledNorPolled` and `KnownIssueRefusedCloseLeavesItsRule`.
