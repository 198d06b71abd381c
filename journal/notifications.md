# Webhook and abuse report

None of these options was measured; they were chosen on their failure modes.

## Where notifications come from

| Option | Result |
|---|---|
| The event log | Not chosen. Verdicts are not events, and the log replays at each start and catch-up, so it needs a stored cursor |
| One elected replica sends | Not chosen. A notification between that replica's death and its detection is lost, and that is when operators need it |
| Each replica compares its state with the previous second's | Chosen. No stored state, and a restart repeats what still needs attention. Receivers get duplicates, with equal identifiers |

A lease that lives for under a second can be missed; the audit log has it. An entry must be undecided
for 3 s, because a new one may be undecided until its handshakes have had time to complete.

## Where the abuse report's headers come from

| Option | Result |
|---|---|
| The order's evidence | The first plan. The requester supplies it and only a part must match, so it could add invented packets that incriminate a customer |
| The own probe, when the report is fetched | The abuse desk may ask after the flood has ended |
| The own probe, about 2 s after the lease appears, stored in the event log | Chosen. One more event of five headers per lease, off the path from alert to rule |

## Closes

A close is the one notification whose condition ends nothing that a restart could find again. A process therefore also reports the closes of the
10 minutes before its start, which is how long its predecessor may have retried. It waits 2 s first, for the members' final drop counts.
The notifier used to build the views of all 200 listed closed incidents every second. It now builds each one until it is reported, and looks at
2,048 closes, because all 1,024 open incidents can close themselves in the same second.
