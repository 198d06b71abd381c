# When a prefix rule replaces host rules

## Problem

0.3.0 replaced 16 open incidents in a /24 by one for the prefix, flooded or not. Fifteen ended floods and one
new one gave a /24 rule, and a host that nobody attacked fell from 100 to 3.4 pps.

## Options

The test is 1,000 alerts for consecutive hosts of a /22, one unrelated host in the same /20, and room for 10 rules.

| Option | Result |
|---|---|
| Over half of the prefix is alerted; an aggregate counts its merged alerts | Alerts that an aggregate covers leave no record, so the count is too low and the /22 never forms |
| An aggregate counts as its whole prefix | One further host doubles it each time. Not built |
| Over half of the addresses that no aggregate covers yet | Covers exactly the flooded hosts with 6 rules, but starts 784 drivers, and 10 rules' minimum rates passed 291 pps |
| The same, or aggregates cover seven eighths | Chosen: one /22 rule, 565 drivers |

0.3.0 started far fewer drivers, because it widened early. That cost is the price of sparing the other hosts.

## Capacity

The closest pairs are joined until the incidents fit the rules that they hold at the refusing member. That
count is easily too low, and twice the unrelated host ended up under a /20 rule: first because concurrent orders
had not been reported yet, then because a new aggregate had withdrawn its hosts' rules and not yet ordered its
own. A refusal must now last 1 s, and a new refused aggregate gets 4 s.

Refused orders also used up the link's evidence evaluations, which delayed the aggregates' rules by over 5 s.
The ingress now refuses for capacity before it evaluates.

A capacity aggregate first merged its hosts' incidents, which widened their rules at every member. It now limits
at the refusing member only. With 16 or more refused incidents it still merges them: a driver for each host and
for each member's aggregates would exceed the 1,024 open incidents.

## Regrouping in a burst

Each alert regrouped all records within its outermost enclosing one, so a burst into one aggregate was quadratic. A new host's groups depend only on the records
that enclose it, unless one of those was alerted again after an aggregate's burst. The catalog now groups that chain alone, and inserts the host. Adding 2,048 hosts to one
aggregate, with a read after each, took 7,188 ms of CPU time before and 46 ms after (one run each of the catalog alone). Other changes still regroup the whole aggregate.
