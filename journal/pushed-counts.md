# Pushed counts and batched renewals

## Problem

A limit hides its flood, so a victim needs the ingress's counts, and a nonce under 10 s old for each renewal. It polled every member with a lease each 2 s.
A poll cost each member a summary from every probe, lookups and a signature, although the answer rarely changed. Each incident also renewed its own leases.

## Options

| Option | Verdict |
|---|---|
| Poll every 10 s | A revocation, a lost rule or a changed rate would take as long to arrive |
| A held query, which the member answers at a change | Relays confirm each open delegation every 100 ms, and it would occupy an admission slot |
| A notification, after which the victim polls | Needs the same new request and routing as a push, and one more round trip |
| The victim repeats the last answer to its planner until a change | No change to the planner, but a dead member's counts would look current, and unchanged drop totals would read as no drops |
| The ingress renews while its count lasts | A dead victim's lease would outlive P3 |
| **A subscription: probes notify their manager, which pushes on change and every 10 s** | Chosen |

Only the last was built.

## Design

- **Reports are orders.** A relay of 3ceab89 refuses any other new request, and orders are admitted first, which renewals need of their nonces.
- **Dates.** A report states the time since the subscribing query's arrival. The victim adds that to the query's send time, which gives a lower bound that no relay
  can move. Drift limits a subscription to 5 minutes.
- **Only the links of the first answer.** Covering all links needs a summary from every probe, which was most of a poll's frames. A flood on another link shows at
  the victim, and the round that finds it ends the subscription.
- **Polling remains** for whatever a probe cannot notify of: an old or failed probe, and flow export. So outages are handled by the code that handled them before.
- **Any replica can receive a report,** and passes it to the subscriber. Its acknowledgment cancels unknown subscriptions.
- **One phase per victim's manager.** A report makes the renewals due that would fall before the next one, so all incidents renew together. A replica of 3ceab89
  answers only the first order of a batch, and the others are then sent alone. Without answers, nothing is batched.

A drop counter gives a rate only over 10 s or more. Two reports 9.9 s apart made that interval 20 s, and the drops were dated 10 s before its end, so a rule
outlasted its flood by 76 s (`varied` 231107312). They are now dated no later than the last report with a lower total.

A 20 s period would halve the reports, but a count may then be 20 s older than its flood's end. With a pause of 45 s that uses the whole hold time of 65 s.

## Work that grew with the number of incidents

| Step | Was | Is |
|---|---|---|
| A report, an order or a close at the ingress | A scan of all leases | Indexes by prefix and incident |
| Each enforcer status | A scan of all leases, and a count per requester | Expiries in order; the counts only while the table is full |
| Samples for the abuse report | A copy of all leases every 2 s | Driven by the event log |
| An alert or a close at the victim | Regrouped all open records, and updated each | Regroups the overlapping ones. Updates are 0.2 ms apart per open record |
| A measurement at the victim's probe | A scan of a minute's handshakes of all destinations | The host's partition, of 256 |

We expected the manager's alert path to limit a burst of 150 alerts a second. It took 8% of the manager's time, and no request was answered `busy` any more.
The victim's probe was the limit: three scans of its handshakes were over half of its time, and sampling took up to 3 s.

Still linear: the periodic update of all open records, the enforcer's listing every 5 s, a change inside one aggregate, and a probe's scan of one byte
per recent handshake.

## Measurements

All on a shared host with a load average of 20 to 190, so counts are reliable and CPU times are not. One run each, unless stated.

| `bifrost-bench cost`, 40 networks, per incident | Polling | Pushes |
|---|---|---|
| Frames a second | 200 | 73 |
| Sent, kB/s | 139 | 51 |
| Calls to probes a second | 89 | 29 |
| Signature checks a second | 13 | 7.7 |
| Manager CPU, ms/s | 16 | 15 |

Polling is commit 77aa5624 with subscriptions and batches switched off (10 incidents, 40 s), and pushes are commit 3ff1b887 (20 incidents, 60 s). The CPU times are differences
from an idle load of about 300 ms/s, and resolve no gain. Of the remaining 29 calls, 6 are lookups; most others are the summaries of the round every 30 s.

The first 3 s took 50 manager syncs at 3ff1b887, one per commit. The later deferral of audit records was not measured. A lone lease still needs two commits at each replica:
its grant, and its samples for the abuse report about a second later.

With 500 incidents of one victim at one ingress, two members away, the ingress's two managers used 31 ms/s and its enforcer 8 ms/s. All six managers
used 0.76 ms/s per incident, of which 0.65 at the victim. At 150 alerts a second, none was refused. Two alternating runs of that burst limited the slowest 1% after 5.6 and 2.4 s at
fbc5d126, and after 5.0 and 0.8 s with these changes; the host's load differed more than the versions.

## Wakeups of routine orders

A report or a renewal has a few frames, but each hop treated it as urgent: it pinged its neighbor when a reply needed more than one hop's round trip, and woke every 10 ms
meanwhile. The origin now marks periodic reports and plain renewals, which get no ping and a check every 200 ms. A frozen replica delays them by up to 0.4 s more.

`bifrost-bench cost --seed 730119 --networks 20 --shared-probes --first-incidents 0 --steady-incidents 10 --steady-window-s 30`, in three alternating runs
on a host with a load average of 40 to 140, gave 7.4, 11.9 and 9.6 ms/s per incident before, and 5.1, 8.2 and 7.7 after.

## What stands in the way

- **2 ms/s for an incident with ten ingress members of its own.** Batches help only where incidents share both members. Each pair otherwise needs two reports and a renewal
  per 20 s, each a signed round trip over about three hops. An acknowledgment that carried the renewal would save a third.
- **The audit.** Each 30 s it costs 40 members a signature check, a signature and summaries from their probes. I estimate that at the whole budget of 60 ms.

Renewals behind an overloaded hub have [their own entry](admission.md#a-queue-behind-the-sockets).
