# A later proposal on the same link was not notified

**Found by:** an independent tester (a model).

**Symptom:** In `manual` mode, a UDP flood was proposed and ended. An ICMP flood on the same link got a proposal in the API, but no notification.

**Cause:** The notification's `id` had only the incident and the link, and a sent condition was kept until the incident closed.

**Fix:** Each vector and source port of a link's proposals is a condition. A condition that ends and returns is sent again if the
incident's timeline has a further flood, whose number is then part of the `id`. Replicas derive that number from the same reports.
Undecided entries, overloads and proposals for requests use the same code.

**Cost:** The `id` of a proposal changes, so an upgrade during an incident repeats it once. A flood of the same vector that returns while
another flood of the incident has never paused is not notified again.

**Test:** `NotificationTrackerTest.ReportsProposalsForAnotherVectorOrALaterFloodOnTheSameLink`.
