# A flood from port 53 passed for the replies to its own answers

Found by an independent tester (a model), after the fix in [bug-own-replies-limited.md](bug-own-replies-limited.md). A UDP
flood from port 53 to a service that answered it was never limited.

**Cause.** Every UDP packet to port 53 counted as a query, including the service's answers.

**Fix.** A query comes from a client's port: a resolver draws one per query, and a stub's lasting socket is ephemeral and
has at most three servers. Packets from any other port are answers.

**Cost.** Replies to a resolver with one socket were [limited](bug-resolver-socket-limited.md). A flood from up to three sources to a
service on an ephemeral port equals a stub's traffic, as in [bug-answered-udp-flood.md](bug-answered-udp-flood.md).

**Test.** `AnsweredFloodTest` and `OwnRequestTest.StubResolverWithOneSocketIsNotLimited`.
