# A stream that overlaps a broken one is no replacement

**Found by:** an independent tester (a model).

**Symptom:** A second sender started, the first was killed within a record 3 s later, and the link stayed in a gap, against the manual.

**Cause:** The probe cannot tell this from two members of a LAG of which one starts late and the other fails. Accepting the second
stream would give a false "not seen" in that case.

**Fix:** The manual states the condition. The gap lasts until the probe is restarted, as its warning says.
