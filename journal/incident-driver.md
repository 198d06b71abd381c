# Who drives an incident, and how alerts merge

**Partly superseded** by [aggregation.md](aggregation.md), for the merging of host alerts.

## The driver

A member has several active replicas. One of them should run an incident's rounds, and all should
show its state.

| Option | Assessment |
|---|---|
| Every replica drives | Doubles the rounds at the moment when they are most expensive |
| The first replica by rendezvous hash drives | It learns of the alert only after two disk writes, for half of all alerts |
| The receiver drives; the hash only orders its successors | No wait and no duplicate round. **Chosen.** A member that sends all alerts to one replica loads only that one |

These were compared by reasoning; only the last was built.

A standby cannot rebuild the view from samples, because a limited entry hardly appears in them. So the
driver sends its findings to the standbys, and that message doubles as its heartbeat. If all replicas
restart, the members' answers list the leases, and a lease is proof that its link was named.

What the simulation found:

- During a one-way partition, a standby saw the driver as unresponsive and took over, then received
  its report and stepped down, over and over. It now steps down only for a responsive replica.
- An isolated replica acknowledged alerts that it could not act on. It now answers 503. Judging
  isolation by heartbeats failed, since the reply was due after 1.25 s, before they had all timed out;
  the driver's own requests are the test now.
- When all of a member's disks were lost, the next incident got no samples from entries that the lost
  one still limited, and the limits had a gap. An incident now adopts every lease that its filter covers.

## Merging host alerts

1,000 alerts across a /22 must fit routers with 10 rules, and a lone victim elsewhere must keep its
own rule.

| Option | Result |
|---|---|
| Merge everything in one roster prefix | Limits traffic to hosts that are not attacked |
| Merge at the longest prefix that holds enough incidents | With 1,000 hosts of 10.0.0.0/22 in random order and one victim at 10.0.77.1, that victim completed the count and the aggregate became 10.0.0.0/17 |
| The same, with an eighth of the count required in each half | One /22, and the lone victim keeps its /32. **Chosen** |
