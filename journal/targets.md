# Incidents as a view of targets

## Problem

Alerts, closes and settings were events under incident identifiers, ordered when a replica processed them. Identifiers merge, are
duplicated in a partition and get successors, so every setting needed rules of inheritance, and every delayed request a threshold of 2, 3 or 8 s.
Six known issues remained: a change with one copy was lost, a delayed change replaced a later one, Alertmanager's repeats replaced updates, a rate
was lost with a closed identifier, and a delayed alert or the detector undid a close in a partition.

## Decision

Commands write [registers](registers.md) of a target, which is a destination with a filter. The client's read fixes their version.

| Question | Options | Choice |
|---|---|---|
| Where does a command write? | To each target of its incident, or to the widest one | The widest, and readers use containment. An override of 2,048 merged hosts is one signed write instead of 2,048 |
| Which identifier does an alert open? | A random one in the value, or a hash of its filter and version | The hash: copies at two replicas open one record, and every replica derives the same successor |
| Where are identifiers? | In the event log, or in registers | Registers. An enforcer's copy must restore an incident with its identifier, which its leases carry |
| One register for an identifier's closes? | The latest wins, or one key each | One key each. Two closes list different merged identifiers, and none may reopen |
| A close and an alert that did not know each other | The higher version, or the alert unless it is 2 s older | The second. With a clock 1.8 s ahead, the first ends an alert that was sent after the close |
| Alertmanager's rate | One register with the API's, or its own | Its own, with the lowest priority. A repeat cannot be told from a change: `startsAt` has whole seconds, and two rules can alert one host |
| Replicas of 3ceab89 | Write events until all are upgraded, or always | Always, since the audit log needs them. Each carries its registers, for a replica that stores it before its upgrade |

An alert does not wait for a quorum read, so an unknown close from a clock that is a minute ahead can have the higher version. The
confirmation reveals that close, and an alert without `If-Match` is then written again.

## What failed

- I expected the enforcer's copy to replace learning closes from other members. It does not when every disk is restored, or when a member has
  no enforcer: the identifier is rejected everywhere, and its incident absorbs alerts. `IdentifierVerifier` keeps that one path.
- That path first dated the close just before the alert that it spared. The estimate then outranked the real close and discarded a rate that was set between
  the two. It now takes the earliest possible version.
- Checking all open records for each alert and reply showed in stack samples of a burst of 1,000 alerts. Only a changed close triggers that now.
- Aggregates are still stored, as identifiers without an alert. Clients receive their identifiers, which must resolve after a restart, and a
  replica of 3ceab89 withdraws the leases of an aggregate that it lacks. Computing them needs a release that no longer runs beside 3ceab89.

## A closed identifier that an alert was given

A replica that lacks a close answers an alert with the closed identifier, and the alert later opens a successor. Its sender knows only
the closed identifier. Closing that again changed nothing and returned 200, while the successor kept limiting.

| Option | Verdict |
|---|---|
| The second close closes the target | A retry without `If-Match` would end an unrelated later incident of that target |
| 409 with the successor's identifier | Scripts do not act on it, and a replica that lacks the alert cannot give it |
| **The second close ends the alerts that were answered with that identifier** | Chosen. It is one register of the identifier, so it also ends an alert that arrives later |

An alert's register names the record that it joined. If the confirmation reveals the close and the reply names the successor, the
register is rewritten, so that a retry of the close spares that alert.

## A steady flood that passed for a pulsed one

A close 14 s after a steady flood silenced the next flood, as it should only for one that has paused before. It showed with clients at the
detector's threshold, and I first suspected the detector, which played no part. Clients give the history rounds their samples. A member
omits a link that had no traffic up to those samples, and the driver read that as a current rate of 0, for 0.1 s in the middle of the flood. An
omission now ends only a count that is older than the samples.

## A first pause equals an end

Take a flood that stops at time 0, a close at 25 s, and the same packets again at 45 s. In one world the sender paused, and the operator
wants no new incident. In the other the flood ended, the operator closed a finished incident, and a new flood must be limited. Every packet
and request is the same in both, so any rule gives both the same result. Only the operator knows which is meant, and `silence_s` states it.
The default is a choice: it limits the flood, although it holds in the equally ambiguous first 10 s and in a later pause.

## A hidden close equals none

Take a replica that reaches neither another manager nor an enforcer of its member. In one world they have confirmed a close, and in the other they
crashed without one. It receives the same messages until an ingress rejects an order, and an incident without a flood sends none. It must accept
an alert in the second world, so it accepts it in the first too, and the detector's likewise. The identifier is a choice.
It could answer with a provisional identifier that is merged later, but every alert during an outage would then change the identifier that its sender knows.
It says instead that the alert is unconfirmed.
