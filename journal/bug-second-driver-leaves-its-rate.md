# A second driver's rate stayed until the next renewal

**Found by** the simulator: `default` 218, `focused` 990100192.

**Symptom:** After a partition, a signature's rule passed 204 pps instead of 6 for 19 s.

**Cause:** Both replicas drove the incident for a moment. One had no profile yet, took the signature for a plain rule and raised its rate.
The remaining driver compared its desired rate only with its own last order, and so saw nothing to change.

**Fix:** A reported rate that changes without an order of this driver replaces that order's rate, so the driver corrects it after its next status query.
At first that covered only the plain rate; `degraded` 7700001 showed the same for the rates of the classes.

**Cost:** Two drivers that disagree change a rule every 2 s instead of every 20 s. The driver without a profile still raises the rate for a few seconds.

**Test:** `IncidentTest.DriverRestoresARateThatAnotherDriverChanged`.
