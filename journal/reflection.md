# Tracing the requests of a reflection attack

Limits on a reflection's replies sit at the reflectors' entries, which are many and innocent, and they do nothing for replies that
cross no member. The forged requests are fewer, smaller and come from a few links. [docs/reflection.md](../docs/reflection.md)
describes the result; this entry gives the reasons.

## Decisions

**The victim never sees the requests**, so it has no samples of its own to trace. Other members sample for it. Authority follows the
address: whoever may limit traffic to a prefix may also ask about traffic that claims to come from it. Unlike a destination, a source
excludes the longer prefixes of other members, because a provider must not sample its customer's outbound traffic elsewhere.

**The filter has no destination on the wire.** A source condition in an extension field would let a node of 3ceab89 install the rule
without it, which limits everyone's DNS. A filter without a destination fails that release's parser in managers, relays, probes and
enforcers alike. In memory the destination is the /0 of the family, so that rule tables and back ends need no new case.

**A state machine of its own** (`src/reflection`) sits beside the incident's driver, which hands it samples and the plan's limits.
It reuses the requester, the query round, the evidence window and a second `LeaseController`. An incident without reflected replies
pays one pass over each round's samples, and has no timer or message more.

**No survey and no pruning.** Summaries list alliance destinations only, and most reflectors are outside. A lookup at every link of
every member would cost as much as before pruning existed. So sampling, which is a counter and no digest search, finds the members
that carry the requests, and only those and their upstream neighbors get lookups.

**A large alliance is never searched as a whole.** The first version asked every member once the directed search had found nothing.
With 1,000 members and 111 DNS floods without requests, those broadcasts ran 19 to 34 times a second and overloaded the managers.

**Source watches are separate in the probe.** A destination watch freezes the learning of ceilings for its prefix. With a /0
destination, any member could have frozen all of them.

**Lookups by source have a budget.** The evidence test's false-match allowance grows with the lookups that hit a destination. A source
query's destinations belong to others, so without a budget a member could raise the matches that another's incident needs.

**Absence from the digests is the proof, and it is not enough for a rule.** It shows that the sampled packets were not sent through this
member. It says nothing of the other packets that the rule would match, nor of another site of the same prefix. Hence three more tests:
the victim's real queries are sampled and looked up at the entry; their number is compared with the replies that the profile
expects, which exposes an exit that no probe sees; and requests of a second length on the link count as real queries.

**The rule has the requests' length.** Amplification tools repeat one request, while real NTP and CLDAP queries have other lengths and
DNS queries vary. This is what remains if every other test is deceived.

**A gap cannot end a rule.** Otherwise the flood could remove the rule by overloading the victim's probe. Only a positive sign of real
queries does.

## Rejected

- *Fallback rules at a boundary.* A member link carries the victim's real queries far more often than an edge link does.
- *Approval by the plain `limit order`.* An operator who orders a link's replies has not judged the victim's own queries.
- *A history of samples by source.* It would cost every probe memory and time for all prefixes of the alliance. Sampling on demand costs 200 ms.
- *TCP.* Forged SYNs go to port 80 and 443, as the victim's own connections do, and have the same length.

## Found by the tests on real daemons

The first version compared a due time with a clock reading taken earlier in the same callback. Simulated time does not advance within
a callback, so all unit tests passed, while real managers ran empty rounds in a loop and never searched.

## Found by the simulated family `reflections`

- While an inbound probe of the victim's member was down, forged requests in transit were seen only leaving it, and so counted as its
  own queries. They cross the spoofer's link, which ended the rule for 10 minutes. During such a gap, a query must now match a customer link.
- A round starts its trace 100 ms after the first samples. A distant member's samples missed every trace if a nearer member also carried
  requests. Later rounds now wait for a member whose samples were late.
