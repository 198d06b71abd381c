# A driver without one of its own nodes kept the incident

**Found by:** a tester (a model), on the daemons.

**Symptom:** Only the path from the driver to its member's enforcer, or to one probe, was cut. An entry at that member stayed
unlimited, although the other replica reached both.

**Cause:** Requests for the own member run only at the driver, which counted as impaired only without all probes or half of the
members.

**Fix:** A standby takes over if the driver's reports have shown a missing probe or enforcer for 4 s while the standby reaches it.
The driver then steps down for a replica that does not lack that node.

**Rejected:** A driver that declares itself impaired cannot tell a cut path from a dead node, so the replicas would alternate in
every outage of a probe.

**Cost:** That entry's limit is about 5 s late. Two replicas that lack different nodes both drive.

**Tests:** `MissingNodeTest`.
