# Refused rounds were repeated without a backoff, and then lost their priority

**Found by** a developer, a model, in a log of each delegation at four overloaded hubs ([the runs](overload-goodput.md)). Single incidents sent 20 rounds in 2 s, all refused, and then
only later rounds, which an overloaded hub never admits. Of 250 incidents, 70 were not fully limited after 65 s. Three rules lapsed, because their members had placed them on a query's arrival and no later round reached those members.

**Causes.** The backoff acted only on a round's last outcome, and earlier outcomes ended it.

| Cause | Fix |
|---|---|
| A request reported its refusals only when it ended. An earlier outcome listed those members as `timeout`, and was not slow | `RequestOptions::on_overload` reports each at once. The outcome lists them as `busy`, and beside a refusal the silent members count as late |
| The next round did not wait for members that had been busy, so its first outcome came before their refusals and restored the usual pace. A resumed round awaited nobody, and had no outcome before its deadline | In a congested alliance they are awaited |
| From 100 members, nearly all answer the unsigned survey, so refusals never reached a quarter of the responses | Two suffice there |
| One late answer hid that most members had timed out | That state lasts until half have answered |
| Three refused rounds counted as three without progress, and the history's rounds took the retry tokens | Rounds keep the first priority while a round of unexplained flood lacks an overloaded member. The history waits while the flood lasts |
| In a large alliance, a rule hides its member from forwarded queries, and the samples after a survey have a low priority. One rule still lapsed after the fixes above | The victim polls up to 16 such members |

**Cost.** In a large alliance, one member with a customer can put every incident that needs its samples on the backoff by answering `busy`. It could already do that in a small one.
A flood that ended before the alert is named only after the overload, or not at all if that lasts 55 s.

**Tests.** `RoundSenderTest`, `OverloadedRelayTest.RefusedRoundsKeepThePriorityOfAFirstRound` and `UnreportedLeaseTest.IsFoundAndRenewedWhileItsMemberRefusesSamplesInALargeAlliance`.
