# Replies to a resolver with one socket were limited

Found by an independent tester (a model), after the fix in [bug-answers-counted-as-queries.md](bug-answers-counted-as-queries.md).
Replies were limited to 2 pps if the victim's queries came from one port below 32768, or went from one port to four servers.

**Cause.** Only ports and addresses told a query from a service's answer to port 53, and these are equal for such a resolver.

**Fix.** A packet that starts with the header of a standard query, with one question and no answer, is a query from any port.
The digest input has those bytes. Other packets to port 53 are still judged by their ports.

**Cost.** A service that echoes its input answers a flood of query headers from port 53 with queries, which excuse that flood.
The finder's script sends random payloads, which still equal a service's answers. It passes with DNS headers.

**Test.** `ResolverSocketTest` and `OwnRequestTest.DnsResponsesToPort53AreNoQueries`.
