# The ICMP errors of forged hosts' firewalls were limited

**Found by** an independent tester (a model), on real daemons.

**Symptom:** 5% of a SYN flood's forged sources rejected the victim's SYN-ACKs with "administratively prohibited". Their link was named and got a rule on all ICMP.

**Cause:** Only "port unreachable" after forged UDP counted as solicited.

**Fix:** Any "destination unreachable" is solicited up to 1.5 times the SYNs whose handshakes fail.

**Cost:** A flood of such errors within that rate is named only once the SYN flood is limited.

**Test:** `LabelsTest.UnreachableErrorsAreSolicitedUpToTheRateOfFailedSyns`.
