# An IPv6 prefix length above 128 in RTR aborted the manager

**Found by:** an independent tester (a model).

**Symptom:** An assertion of librtr ended the manager after each start.

**Cause:** The library stored a record before anything had checked its length.

**Fix:** [`RtrSession`](rtr-client.md) checks each PDU, and a bad one refuses the whole transfer and is counted.

**Test:** `RtrClientTest.RefusesATransferWithAnInvalidPrefixLength` and `rtr_fuzz`.
