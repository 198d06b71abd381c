# A burst of connections to another port was a signature

**Found by** an independent tester (a model), on real daemons.

**Symptom:** During an incident, 80 hosts connected to a second open port within 1 s. Every handshake completed, but their link got a rule for that port.

**Cause:** The newest second of samples has no outcomes yet, so its SYNs counted against a profile that lacks the port.

**Fix:** If only their port tells SYNs from the clients', they are a signature once a handshake fails or 16 have had no outcome for 2 s.

**Cost:** A flood of such SYNs to one closed port is named at least 2 s after its start.

**Tests:** `UnansweredServicesTest.BurstOfConnectionsToAnotherPortIsNoSignature` and `FloodToOneClosedPortGetsItsSignature`.
