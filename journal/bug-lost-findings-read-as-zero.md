# After a restore, a closed incident reported a known rate of 0 and the strict policy

**Found by:** an independent tester (a model).

**Symptom:** An incident that only the enforcer's registers had kept showed 0 pps, not marked unknown.

**Cause:** Absent findings were printed with their fields' defaults. Only open incidents had a state for findings that are missing.

**Fix:** A closed incident without any stored findings has unknown rates, and the policy and mode that its prefix has now.

**Test:** `test_closed_incident_whose_findings_were_lost_has_unknown_rates`.
