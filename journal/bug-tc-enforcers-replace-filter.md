# Two tc enforcers replace each other's filter

**Found by:** an independent tester (a model).

**Symptom:** With two enforcers on VLANs of one port, the flood passed for 1.4 s in every 30 s under an `active` lease.

**Cause:** Each attached its filter with the same priority and handle, and with `BPF_TC_F_REPLACE`.

**Fix:** An enforcer replaces only a program that it has pinned, as it already did for XDP. Otherwise the link's leases
stay `pending`, and `doctor` gives the cause.

**Cost:** One port needs one enforcer.

**Test:** `XdpLimiterTest.SecondEnforcerDoesNotReplaceTcFilter`.
