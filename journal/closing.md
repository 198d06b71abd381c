# Limits that outlasted their flood or their incident

**Partly superseded** by [decision-core.md](decision-core.md), for the hold time, and
[decision-quorum.md](decision-quorum.md), for closes under lost disks.

## Problem

In 200,000 simulated schedules of release 0.1.0, 17 kept a limit for over 75 s without a flood, and 6
kept or revived one after a close. Later campaigns added more of the second kind. The expiry of leases
was never at fault: in each case somebody still renewed the lease, or nobody withdrew it.

| Cause | Seeds | Fix |
|---|---|---|
| A takeover restarted the 60 s hold | 14009, 23275, 29873, 35287, 44007, 49195, 51785, 57479, 61681, 90222, 120432, 143720, 155294, 155610 | The driver's report has the last flood time |
| A member confirmed a close that its enforcer had not seen | 179859 | The confirmation waits for every enforcer |
| A restarted enforcer forgot the closes | 173324, 206769, 210394 | It stores those that ended a lease |
| An alert's record was merged at one replica only | 109318, 110848 | The merge is an event |
| Duplicates without a vector never merged | 164692 | They share an inferred vector |
| The sender of an alert had timed out | With `--focused`: 7052, 21276, 37939, 44724 | A close applies to earlier duplicates |

The first five fixes were built together, and the seeds are assigned to them by their histories. With
them the 22 original seeds that were examined passed in 10 timings each. That build also had other
changes, which account for 168455, 50706 and 95417. With the last fix, its four seeds passed in 15
timings each. Each fix has a unit test that fails without it.

## The hold time

All 14 schedules uploaded samples while a probe of the victim's member failed. The first guess was
that uploaded legitimate samples kept the entry flooding. The logs showed a takeover instead: the driver
reported itself impaired, and its successor counted the 60 s from its own start.

| Option | Verdict |
|---|---|
| Only avoid takeovers that gain nothing | Necessary ones would still extend a limit, without bound if they repeat |
| Read the probe's peak rate of the last 60 s | It is the maximum of one-second estimates, which noise can put above twice a baseline of 5 pps. Not built |
| Always inherit the last flood time | A standby with an old report would withdraw a limit between two pulses |
| Inherit it if the link's rate was known within the last 8 s | Chosen. One driver alone can go that long without a rate |

In seed 1212678 an entry's probe returned after 97 s, and its limit was withdrawn 0.1 s later: the hold time had
run out during the outage, and the first rate showed no flood. A replica that returned from a partition did the
same in focused seed 4001748. After 10 s without a rate, a link now counts as unobserved until its rates span 5 s.

## Confirming a close

In 179859 an order waited in a paused enforcer's socket. The manager knew of no lease, confirmed the
close and was killed. The enforcer then resumed and installed the rule. A manager's copy of the lease
table says nothing about an enforcer that does not answer, so a close now sends a barrier command to each
enforcer. The cost: while an enforcer is down, each close is retried at its member for 120 s.

In 173324 both managers got old disks and the enforcer restarted, which lost its in-memory list of closed
incidents. Storing every close was rejected, because each close in the alliance goes to every enforcer and
would rewrite its file. Only a close that ends a lease causes a write.

## Duplicates

A close lists the incidents that are merged at its replica. Any other record of the same flood becomes an
incident of its own again, and limits the flood. [Refused alerts](replication.md) were one such case.
There were three more.

**The alert was answered with another incident's identifier.** Its sender closed that one at a second
replica, within milliseconds of the answer. The first replica now records `duplicate_of_id`.

**The duplicate had no vector.** One incident inferred the vector and limited the flood, so the others had
nothing to infer from and never merged with it. Sharing the vector also made 113553, 122931, 126144,
155807, 69060 and 77317 pass, in which the alert's incident never named an entry.

**The sender had timed out.** The replica was paused, or crashed before it could refuse the alert. It
cannot know whether its answer arrived, so no flag on the record can settle this case.

| Option | Verdict |
|---|---|
| Log an event when an alert is acknowledged | An answer to a dead connection counts as an acknowledgment |
| A close applies to every duplicate whose opener did not know of it | A new alert after the close, across a partition, would be closed, and its flood left unlimited |
| Logical time that follows the wall clock | A replica whose clock is ahead would break the rule for refused alerts |
| The second option, but only if the wall clocks put the opening first | Chosen. It gives the result that connected replicas would have reached |

Wall clocks had been rejected for this once, because a step could close a new incident. The first version
had two guards. An opening stores the time of the latest close that its writer knew, so no step makes a known
close apply. And the margin included the largest offset that was measured between the replicas. That still
closed a newer, acknowledged alert if the replicas were apart during both events, and a clock was wrong then
but corrected before they met. A unit test reproduced it with either replica's clock.

| Option | Verdict |
|---|---|
| Each process watches for its own steps and logs them | It misses a step while it is down, and the other replica can act before that event arrives |
| Store monotonic times, and translate them with the measured offset | Wrong after a reboot or a move to another host, which nothing in the event would show |
| Store the writer's name and clock epoch (wall time minus monotonic time), and use a timestamp only while that replica's heartbeats show the same epoch | Chosen. It keeps no state and survives process restarts. In doubt the duplicate stays open |

A reboot changes the epoch too. I expected that to be too rare to matter, but focused seed 37939, one of
the rule's four, then failed in 4 of 10 timings. A replica needs no wall clock to know that an earlier
process's record precedes its own start, so a close after that start applies too. Not covered: a clock that
is slewed by more than the 1,000 ppm that all time translation here assumes.

In 21276 the duplicate had adopted the other incident's leases, saw them end, and ordered them again 0.5 s
later, before the replicas had reconnected. A driver now waits 3 s after an unknown incident's lease ends
early. So that this does not delay an alert just after a close, a member no longer reports the leases of a
closed incident while their removal is unconfirmed.

Focused seed 3215026 was the same race without an adopted lease: an isolated replica reached the members
just before it reached the other replica, and its duplicate's rules lasted 0.2 s. After an isolation, a
driver now orders no new lease until another replica responds, or for 2 s. Renewals are not deferred.

In focused seed 4241147 a replica that could receive but not send merged the accepted incident into its own
refused one. It missed the close and never met the other replica again, and the enforcers' tombstones did not
name its id. A refused record is now the primary only if no accepted duplicate is open.

Seed 446432 is not fixed. The only copy of a close was wiped while a duplicate waited at the other replica.
Members could keep each close's filter and time, but then one member's wrong clock or lie would suppress a
real alert. The checker exempts this case.

## A close that only the members know

In focused seed 70010701 a replica left a partition with a duplicate, while the only copy of the close was
at a paused replica. The 2 s deferral elapsed, and the duplicate ordered the withdrawn rule again. The missing
invariant: no new lease for an incident whose latest alert precedes an operator's close that covers it.

| Option | Verdict |
|---|---|
| Defer new leases until a replica responds | A dead replica would block every incident |
| Defer only unacknowledged incidents | A replica cannot know whether its answer arrived |
| Members report the filter and age of each lease that a close ended | A retried close order can arrive after a new alert and would block it. A lease's filter does not show whether the closed incident covers the duplicate |
| The close order carries the incident's filter and the close's age, a limit order the age of the latest alert, and the enforcer compares them | Chosen. Both managers of the member reach the same result, and no report can be stale |

The objection under seed 446432 does not apply: no wall clock is read, and a member rejects only its own
leases, which it can do anyway. The alert's time is not the opening's, because a new alert merges into the
open duplicate and must be limited. It is also never earlier than the last contact with a replica, which
may have accepted an alert without logging an event.

The seed failed in 4 of 12 timings before the change, in none after it, and in 4 again with only the
enforcer's comparison disabled. The 2 s deferral stays, for members of release 0.2.0, which ignore the new
fields. Not covered: with three replicas, two that reach each other but not the closing one.

## A renewal that came too late

In focused seed 3230641 a paused replica read the driver's report over 20 s late, took over, and scheduled
the renewals from that report's remaining lifetimes. The members' answers corrected each expiry but not the
renewal time, and the leases expired during a later outage of 21 s. An expiry that moves earlier now moves
the renewal too. This seed and 3215026 then passed in 5 timings each.

## What a new driver does not know

| Seed | Cause | Fix |
|---|---|---|
| Focused 4231755 | A repeated packet's reentry was named as an ingress. The next driver had never seen that link's flood rate, so what the first limit passed counted as a flood. Letting a driver without a path step down did not help | The link's own reported peak of the last 60 s counts too |

## A second driver's hold time

A replica that resumed from a pause began to drive before it had read the other's reports, and stayed the driver. It dated the flood of each lease that it
discovered to that moment. Counts usually correct this, but a member omits an idle link, so a rule stayed for 95 s after its flood (history seed 30431).
A driver now takes the flood's age from a second driver's report, unless it has seen the flood itself. The driver that steps down sends a last report.

History 93008 showed the same effect after a partition. The isolated driver had assumed that the flood went on, stayed the driver, and passed that time to the other.
Such an inferred time now yields to an earlier one from the other driver, and replaces none at a driver that has had the member's report.
