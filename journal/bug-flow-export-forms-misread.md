# Five forms of flow export were misread

**Found by** a tester, a model, on real daemons. The first test is in `FlowDecoderTest`, and the others in `ExporterBehaviorTest`.

| Export | Symptom | Cause and fix | Test |
|---|---|---|---|
| The first unread element has a variable length | Every record was `malformed` | libfixbuf mapped it to the internal template's fixed padding, which is now another element | `FirstUnreadElementMayHaveAVariableLength` |
| A periodic expiry takes 4 s to send | 0 to 3 times the rate | A burst of over 3 s ended the period. It may now take twice as long as the previous one, up to half the period | `PeriodicCacheExpiryMayTakeSeconds` |
| A periodic expiry has only long flows | 0 pps, and a silent exporter | Only short flows showed the period. Liveness now follows that of all flow records | `PeriodicExporterWithOnlyLongFlowsIsNotSilent` |
| Two records differ only in their ToS | All long flows read 0, with spikes of ten times their rate | One interval set the domain's active timeout. With deltas, that now takes two similar intervals of one flow | `TwoRecordsWithOneKeyAreNoActiveTimeout` |
| Totals with a start time and a duration | Three to four times the rate | Only an end time counted as absolute | `TotalsMayHaveAStartTimeAndADuration` |

**Cost.** The active timeout of deltas is known one record later. A failed exporter with only long flows is noticed after its period instead of 10 s.
A burst that grows beyond 3 s and twice its predecessor is still misread for that one period.
