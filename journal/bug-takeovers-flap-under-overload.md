# Replicas that share an overload take an incident from each other repeatedly

**Found by:** a developer (a model), while reproducing the missed deadlines under overload.

**Symptom:** 40 networks had 100 incidents, with all 80 managers on one core and the routers and probes on five others. So the
overload was the product's, not the lab's. In 125 s there were 370 takeovers from a driver that was "short of CPU time", nearly all
undone within seconds. Each sent another first round of up to 4,096 samples, without the driver's backoff.

**Cause:** A standby compared the driver's timer delay with its own, and an idle process gets the CPU at once.

**Fix:** After such a takeover is undone, that manager takes over no incident for slowness for 60 s. A silent or impaired
driver is replaced as before.

The same scenario then ran on both builds at once, on a machine so busy that each set of managers shared its core with other jobs:

| | Before | After |
|---|---|---|
| Takeovers for slowness | 228 | 106 |
| Entries without a limit after 117 s, of 582 | 285 | 264 |
| Limits that lapsed | 54 | 71 |
| Innocent links named or limited | 0 | 0 |
| Alerts that got `busy`; no answer before the client gave up | 1; 2 | 0; 3 |

So the fix removes load, but one pair of runs shows no gain in limits.

**Cost:** A driver that really is slow may keep its incidents for that minute.

**Test:** `FailedTakeoverFromSlowDriverIsNotRepeatedForAMinute`. `OverloadTest` slows every daemon on simulated time: no innocent
link is limited, and every flood is limited within 5 s of the overload's end.

**Not fixed:** Overload still misses deadlines (`KnownIssueSlowAllianceMissesDeadlines`). In the first run, half of the 600 entries were limited
within 10 s and 90% within 87 s, 4 never, and no innocent link. 63 limits expired during their floods. The likely cause is that
orders wait behind queries in the connections to a starved hub; no fix was tried.
