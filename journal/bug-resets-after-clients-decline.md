# Resets of forged hosts were limited after the clients declined

**Found by** an independent tester (a model), on real daemons. It was a regression.

**Symptom:** Clients fell from 100 to 20 per second, and a SYN flood then forged their /16. The link of those hosts got a rule on the resets with which they answered the victim.

**Cause:** `bound_forged_pps` took all SYNs from the clients' networks for clients', up to the profile's mean rate, although their handshakes failed.

**Fix:** The part whose handshakes fail counts as forged.

**Test:** `LabelsTest.FailedSynsFromTheClientsNetworksSolicitResets`.
