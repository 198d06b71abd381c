# Ordinary clients excused floods of resets and ICMP errors

**Found by** an independent tester (a model), with default settings and kernel clients. Beside 1,200 pps of UDP clients, 1,000 pps of "port unreachable" were never named.

**Cause:** These errors were solicited up to the rate of all requests, although only forged requests cause them.

**Fix:** Requests from the profile's networks, up to the profile's rate, count only by a tenth.

**Test:** `LabelsTest.UsualClientsSolicitNoResets`.
