# A routing loop made the victim's link the main ingress

Found by an independent tester (a model). A flood went to 100 addresses of a prefix whose router returned the unused ones
by its default route. The victim's link was named and limited, with a share of 87% against 13% for the true entry.

**Cause.** Each packet crossed that link about 27 times in each direction. Its inbound match counted as a second entry,
and the two entries divided each sample by their counts, which include every pass. The order in the query, which knows one
probe, limited the link as well.

**Fix.** A packet does not enter on the customer link that delivered it, if it also arrived on another link. The order in a
query leaves out a customer link that delivers 16 samples, so that the requester decides. Shares scale the passes down to
the entry's count, and handshakes do not stand for them: the clients' rate was otherwise so high that the count renewed no limit.

A return on a second customer link is a loop too, if the packet has only one exit and is no copy. The order in a query therefore leaves
out all customer links of the victim's member. The incident's delivered rate is at most what enters that member.

**Cost.** A flood from a customer of the victim's member needs a separate order, which takes one more local round trip.

**Open.** At a member with an unprobed link, the rates include the passes, and the returning link is limited if it is a second one or the
flood entered unprobed.

**Failed attempt.** For an unprobed entry, the direction with the higher mean TTL was taken as the first. That named the outbound direction,
but the member refused the order, because every sample has an inbound match. Accepting it would weaken the check that protects transit.

**Test.** `RoutingLoopTest`, with the expected failure `KnownIssueLoopHidesAnUnprobedEntryOfTheVictimsMember`.
