# Traces delayed an incident at a slow hub

**Found by** a tester, a model. The hub's only manager ran for 50 ms of every second, and twelve members traced 30,000 packets a second each. The entry was named after 12 s or not at all, against 2.6 s without the traces.

**Cause.** The traces kept the hub's loop busy, so a pause counted as a wait in its sockets. A first round that had waited there for an eighth of its timeout was refused on reading, although it would have been first in the queue.
Traces could also spend the time that is reserved for the queue, while an incident's messages were unread.

**Fix.** While a lower class has recent requests, only the wait in the queue counts, up to half of the timeout in all. Traces get no reserved time.

A faster machine needs a shorter running time to show the bug. Seconds from the alert, in three runs each:

| Running time per second | Named, before | Limited, before | Named, after | Limited, after |
|---|---|---|---|---|
| 50 ms | 1.3, 2.1, 2.1 | 0.1, 1.0, 1.0 | 1.1, 1.1, 2.1 | 0.1, 0.1, 1.0 |
| 25 ms | 3.1, 4.9, 4.9 | 2.0, 6.0, 6.0 | 2.1, 2.1, 2.1 | 1.0, 1.0, 1.0 |
| 15 ms | 10, 18, 25 | 8.0, 8.1, 21 | 2.6, 5.1, **12** | 1.0, 2.0, 3.0 |

**What is left.** The hub must still decrypt a trace to refuse it, and a reply waits behind the traces on its connection.

**Test.** `LoadShedderTest.FirstRoundIsNotRefusedForItsWaitInSocketsThatCarryTraces`.
