# FlowSpec through route reflectors

## Problem

A tester (a model) peered the enforcer with a BIRD reflector: it had 3 routes and its client none, because of `NO_ADVERTISE`. Each router needed its own
enforcer, a restart withdrew the routes for about 2 s, and an `announced` rule that changed nothing gave no warning.

## One filter in two scopes

BGP selects one path per NLRI, and the scope is in the communities, not the NLRI. A flood that enters at two routers needs one filter with two rates.

| Option | Assessment |
|---|---|
| A session per scope | The reflector still selects one of the paths |
| A redundant term that makes each scope's NLRI distinct | Needs no support, but changes the order of RFC 8955 (5.1), which compares encodings, and spends a router's range comparators. No hardware was available to try it |
| ADD-PATH whenever the reflector offers it | Exact, but a reflector that receives all paths and sends only the best leaves a scope without its rule, with no sign |
| One route with all communities and the lowest rate | Drops clients below the other lease's rate |
| The same with the highest rate | **The default.** It never passes more than the router-wide sum did. With shares of 80% and 20% and 500 pps tolerated, both routers get 400 pps |
| ADD-PATH if the operator turns it on | **Offered.** The same routers get 400 and 100 pps |

FRR 8.4 turned out to be a second reason against the automatic choice: it negotiates ADD-PATH for FlowSpec, and answers the first such route with notification 3/9.

A shared route has the union of the route targets and of the interface sets. That is exact only if every scope has its own group or none has one, which the
configuration enforces.

## The lease bound

The enforcer can freeze at a lease's expiry, and a reflector just before its hold timer would end that session, so the two times add up. Taking the larger one
would cover only one fault at a time. Common hold times of 90 and 180 s do not fit 120 s in either case. A warning would have left P3 broken by default, so they are refused.

`NO_LLGR` covers the clients' long-lived graceful restart. Ordinary graceful restart has no such community, so its time is a part of `client_retention_s`.

## Restarts

| Option | Assessment |
|---|---|
| Graceful restart, and wait for the requesters' next orders | A new lease needs samples, and a working rule leaves the victim few |
| The managers return their copies of the leases | They lack the verified sources, and may be down too |
| A file of the leases | **Chosen.** A stale file can restore a withdrawn lease, but only until its old expiry, and it is ignored after 15 s |

The restart time is 10 s because 9 + 10 + 0.5 + 9 s fits the 30 s that leases were already cut for. The second hold time is for a process that reconnects
and freezes before End-of-RIB, after which RFC 4724 has no mandatory timer.

BIRD 2.0.12 and FRR 8.4 as reflectors, two BIRD clients, all with both kinds of graceful restart. The hold times were 3 s, the enforcer's restart time 4 s and the
reflectors' 3 s. Two runs on a shared host, polled every 0.1 s:

| Fault | Routes gone at both clients |
|---|---|
| Enforcer killed | 4.14, 4.09 s |
| Enforcer paused | 2.98, 3.17 s |
| Enforcer and FRR killed, BIRD paused | 5.66, 5.79 s |
| FRR killed, enforcer killed and started | Never; under 5% of the flood passed |

## A rule without effect

The requester has the link's count and the victim's samples, so it can tell. I first required four times the rule's rate at the victim, as for a flood that evades its
signature. That missed a rule that should have passed a quarter of its flood. The test is now three quarters of the count and twice the rate.
