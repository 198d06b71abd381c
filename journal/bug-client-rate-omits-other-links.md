# The clients' rate omitted links without answers

**Found by** an independent tester (a model). With four links to the victim and one return link, the class for verified clients
dropped 24 to 32% of their first SYNs.

**Cause:** A handshake represented only the SYNs of its own link, so links without answers counted as having no clients.

**Fix:** An entry's handshakes also represent its SYNs that reach the same host over links without outcomes. A probe's reported rates of
handshakes include the completions whose SYN took another link.

**Rejected:** One factor for all entries. If each entry has its own link, a flood on one would inflate the clients of another.

**Cost:** If one entry's flood and clients take different links to one host, and only the clients' has answers, the clients' rate is
overestimated, as it is on a single link. The displayed `handshakes_per_s` still lacks handshakes whose answer and ACK take different links.

**Test:** `TwoVictimLinksTest.ClientRateIncludesTheLinkWithoutAnswers`, `SplitPathTest.ClientRateIncludesHandshakesAcrossLinks`.
