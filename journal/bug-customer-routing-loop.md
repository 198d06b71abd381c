# A routing loop made the victim's link the main ingress

Found by an independent tester (a model). A flood went to 100 addresses of a prefix whose router returned the unused ones
by its default route. The victim's link was named and limited, with a share of 87% against 13% for the true entry.

**Cause.** Each packet crossed that link about 27 times in each direction. Its inbound match counted as a second entry,
and the two entries divided each sample by their counts, which include every pass. The order in the query, which knows one
probe, limited the link as well.

**Fix.** A packet does not enter on the customer link that delivered it, if it also arrived on another link. The order in a
query leaves out a customer link that delivers 16 samples, so that the requester decides. Shares scale the passes down to
the entry's count, and handshakes do not stand for them: the clients' rate was otherwise so high that the count renewed no limit.

**Cost.** A flood that does start on the victim's link needs a separate order, which takes one more local round trip.

**Open.** If the flood enters on an unprobed link of the victim's member, or the customer returns it on a second link, the
returning link is still limited. The delivered rate and the incident's offered rate include the passes.

**Test.** `RoutingLoopTest`. Its expected failure `KnownIssueIncidentRatesCountEveryPass` shows the rates.
