# A SYN-ACK reflection in flow records opened no incident

**Found by:** Two testers, both models, one with pmacct.

**Symptom:** No incident in 40 s for 1 Mpps from 300 reflectors, and 0 pps after an alert.

**Cause:** Every record of several packets with ACK counted as the ACKs of a connection.

**Fix:** A record with exactly SYN and ACK, and no room for data, counts as SYN-ACKs if it is from a server's port or has one packet size. A client's SYN and its ACKs have neither.

**Cost:** A server's SYN-ACK with a few empty ACKs counts as several SYN-ACKs.

**Test:** `ExporterBehaviorTest.RepeatedSynAcksAreNoConnection`.
