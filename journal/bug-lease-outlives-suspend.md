# A lease outlived its lifetime across a host suspend

**How it showed.** An independent tester (a model) found that the manual contradicted the 120 s promise: a resumed
enforcer installed expired rules again, for what had remained of their leases.

**Cause.** Expiries and nonces use the monotonic clock, which stops during a suspend.

**Fix.** Before it handles any event, the enforcer compares that clock with the boot clock. It shortens every lease by
the difference, and replaces its nonce key, so that the orders in its socket buffers install nothing.

**Rejected.** The boot clock everywhere: timers and the BPF programs use the monotonic one. The wall clock or the
managers' clocks, which would also show a hypervisor's pause: a clock step or a replaced manager would end all limits.

**Cost.** Two clock reads per event. No real suspend was tested.

**Test.** `LifetimeTest.SuspensionCountsTowardTheLifetime`, `LifetimeTest.OrderFromBeforeASuspensionInstallsNothing`.
