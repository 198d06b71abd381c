# Two tc enforcers replace each other's filter

**Found by:** an independent tester (a model).

**Symptom:** With two enforcers on VLANs of one port, the flood passed for 1.4 s in every 30 s under an `active` lease.

**Cause:** Each attached its filter with the same priority and handle, and with `BPF_TC_F_REPLACE`.

**Fix:** An enforcer replaces only a program that it has pinned, as it already did for XDP, and otherwise takes the
first free one of 16 handles. The program continues with the next filter unless it drops.

**Failed attempts:** Refusing the second enforcer's rules was truthful, but left the flood unlimited whenever the idle
enforcer had started first.

**Cost:** The filter of an enforcer whose pins were lost stays attached, with rules that expire.

**Test:** `XdpLimiterTest.SecondEnforcerDoesNotReplaceTcFilter`.
