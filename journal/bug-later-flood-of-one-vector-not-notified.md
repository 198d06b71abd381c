# A later flood of one vector got no notification

**Found by:** a tester (a model).

**Symptom:** A proposal that returned with a new UDP flood was not notified while an ICMP flood had lasted throughout.

**Cause:** A notification was repeated only under a higher number of floods, and the timeline counts one for all vectors.

**Fix:** A condition that returns after over 10 s is notified with the number of its return. A pause of the manager is no absence.

**Cost:** A restarted replica counts returns from 1 again, so a receiver may discard its copy. The other replica's has the right number.

**Tests:** `NotificationTrackerTest.ReportsProposalsForAnotherVectorOrALaterFloodOnTheSameLink`.
