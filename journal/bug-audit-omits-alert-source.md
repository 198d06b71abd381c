# The audit log omitted an alert source

**Found by:** a tester (a model), on the daemons.

**Symptom:** Of three tokens that alerted one target within a second, the third was in neither the audit log nor the timeline.

**Cause:** Repeated alerts got one event per second, incident and filter, whatever their actor.

**Fix:** The actor is part of that key.

**Cost:** Up to one event per second for each further actor.

**Tests:** `test_audit_log_names_each_source_of_simultaneous_alerts`.
