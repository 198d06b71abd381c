# The XDP restart test depended on the time that a restart takes

**Found by:** CI, on a fresh machine.

**Symptom:** Under ThreadSanitizer, `XdpLimiterTest.RestartKeepsRulesCountersAndRecordedSyns` counted 5 packets for 6.

**Cause:** Inferred from the count: loading the programs and 100 rules took so long that the recorded SYN left its window of 3.2 s. The test ran with
a nice value of 10 beside three builds.

**Fix:** After the restart, the test sets the age of the SYNs in the pinned table. nftables offers no such access, so all
tests of kernels and sockets also have [CPUs of their own](ci-time.md#real-time-tests).
