# An incident froze the ceilings of other protocols

**Found by** an independent tester (a model), with default settings.

**Symptom:** After a `tcp_syn` incident of 4 s was closed, DNS clients rose from 100 to 330 pps. A UDP flood on another link followed
30 s later. The clients' link was named, and passed 253 pps (L2 (b), L3).

**Cause:** A watch stopped all learning for its addresses, and lasts for 90 s after the last query.

**Fix:** A watch of a TCP vector lets the UDP ceilings follow a rise, and the reverse. A new watch of that protocol still cancels the
raises of the last 8 s. Bases and profiles stay unchanged during any watch.

**Cost:** A second flood whose alert is over 8 s late raises its ceilings, as it does without the first incident.

**Still open:** A rise within 90 s of an incident of the same protocol, or of one on ICMP, fragments or all traffic, is not learned until
the watch ends. A probe cannot take the end of the queries for the end of the flood: managers fail, and L4 holds across a close and a new alert.

**Tests:** `CeilingTest.IncidentDoesNotPreventARaiseOfAnotherProtocol`, and the expected failure
`KnownIssueRiseSoonAfterAnIncidentOfItsProtocolIsNotLearned`.
