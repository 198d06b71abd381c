# Replies to the victim's own requests were limited

Found by an independent tester (a model). Under an incident without a vector, the victim sent 250 DNS queries or SYNs a
second to one server. The server's link was limited, and over 60% of the requests timed out.

**Cause.** The profile lacked the replies, so they were a signature. Nothing compared them with the victim's requests.

**Fix.** A probe keeps the DNS queries and SYNs among its rate samples by client and server, and reports those of the
sampled interval. Replies that they explain are solicited: the whole vector, or else up to 16 servers. A probe subtracts
the requests that travel toward the victim's side, so forged ones in transit excuse no reflection. A server that gets the
victim's SYNs may be a connected host although its connections are too short to form a stream.

Sampling the requests on demand was rejected: it needs a filter for all destinations, and a presumption until the result.

**Cost.** `SampleResponse` has a new field, and older probes give the old behavior. While a victim's requests exceed their
earlier peak, a flood of up to a tenth of their rate passes for replies. Beside a flood of the same vector, the replies of
servers beyond the largest 16 are judged as before, and so are the data packets of more than 16 hosts.

**Test.** `SolicitedReplyTest`, `ForgedRequestTest` and `ConnectedHostsTest.ShortConnectionsCountIfTheVictimOpenedThem`.
