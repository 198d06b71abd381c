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

## What a slow rule waited for

The first measurement had 8 of 18 spoofers limited within 2 s under faults, on a host with a load average of 40 to 190. I replayed
12 such schedules in simulated time and listed each late rule with the faults at its victim and its entry. I expected frozen relays,
as in [first-round-failover.md](first-round-failover.md). None of the eight late rules had that cause. Six waited for a node
without which no rule is possible, and then for a timer. One waited for the simulated client, which tries the second replica after
3 s, and one for both.

| Seed | Down | From its return to the rule, before | After | The timer |
|---|---|---|---|---|
| 4 | The entry's enforcer | 2.2 s | 0.7 s | The order's backoff of 2 s |
| 6, 9, 11 | The same, by power loss | 6.7, 6.1, 3.3 s | 3.9, 4.4, 3.2 s | The next check, for a nonce |
| 7, 13 | A probe of the victim's member | 4.9, 5.3 s | 3.9, 1.3 s | Checks of a gap backed off to 5 s, and their samples reached back into the gap |
| 5 | The entry's probe | 1.9 s | 2.3 s | The next search, up to 30 s away. Here one was due by chance |

After a power loss, the simulated transport needs up to 3 s to reconnect, which is most of what remains. On real daemons, seeds 4, 6 and 7
took 0.7, 1.3 and 1.8 s from the node's return.

**Retries follow the fault's age.** A fixed short interval would poll a dead member forever, and doubling is 8 s late for a fault of 8 s. An interval
of a 32nd of the age, and at least 0.4 s, makes about 150 retries in 10 minutes. A 16th left the rule over 1.5 s behind a gap of 9 s, because a sample
proves nothing until its search window of 0.5 s has left the gap. Retries alone did not help seed 4: the report with the new nonce must also end the order's backoff.

**The standby pings the driver until the first search has ended.** Before, a driver that froze after its first round was replaced only after
its heartbeats had timed out. With the first round's margin of 70 ms, seed 4 had a needless takeover that cost 0.5 s, so the margin is now 200 ms.
The first search also has the priority of a first round. No test shows a gain from that alone: the incident's own round has just found the frozen relays.

**Not built: a rule on the next link while the entry's enforcer is down.** The replies are limited meanwhile, and the objection to fallbacks holds.

## The victim's queries after a reroute

Checking every second would cost five times the rounds for every rule, although most rules match few real queries: 3% of the lab's DNS queries
and none of its NTP or CLDAP ones. The loss is that fraction times the interval, so the interval is now 0.4 s divided by the fraction. Such a round has
64 own samples and samples no other member. A rule on the requests' TTL would need no round, but samples carry no TTL and FlowSpec cannot match one.

## Requests far from the replies

A sweep of all 1,000 members per incident is the broadcast that failed before. Repeated searches had asked the same members again, so every
second one now asks as many others, at no further cost. With one directed member that is one member a minute, so the target remains missed there.
The complete fix is a mark in the probes' summaries for alliance sources on edge links, which the incident's survey would then report. It
changes the capture path, and is not built.

## Found by the later checks

- The release check under faults found a rule that outlasted its requests by 76 s (`reflections` 1055). Drop counters arrive up to 10 s late, and
  the hold time's end then waited for the next check. That end now has a check of its own.
- After a restart of all managers, a proposed entry had no lease to adopt, and the limited replies were too few to start a search. The new driver now
  searches for the entries in the stored findings. It does not adopt them, because a snapshot does not say whether their requests still arrive.
- The same few replies kept a new driver from searching at all if no entry had been found yet. It now collects them over several rounds.

## What stands in the way

On a host with a load average of 106, an order through a hub that had just been partitioned waited for its whole timeout of 2 s, and the log gave
an overload allowance of 2.6 s (seed 3602). That allowance postpones hedges and a probe's timeout on purpose, and applies to every order and round.
