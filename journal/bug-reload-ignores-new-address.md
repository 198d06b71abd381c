# A reload ignored a node's new address while its previous process ran

**Found by:** an independent tester (a model).

**Symptom:** The manager showed the new address as connected, but queried the old probe, so a flood passed unnoticed.

**Cause:** The address was used only for the next dial.

**Fix:** The connection to a probe or enforcer closes when its address changes. One to a manager stays, because it may have to deliver the roster with that address.

**Tests:** `TlsTransportTest.DialsTheNewAddressOfAProbeWhosePreviousProcessStillRuns`.
