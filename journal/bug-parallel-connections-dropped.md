# The verified class dropped parallel connections

Found by an independent tester (a model). A verified client that opened 20 connections at once lost 75% of its first
SYNs, at half of the class's rate.

**Cause.** Each token bucket held 50 ms of its rate, and at least 5 packets.

**Fix.** Clients' ordinary bursts pass. A class holds 10 s of its rate up to 256 packets, and at least 1 s. The rule's
own bucket is unchanged.

**Cost.** A flood that enters a class passes that burst once. A FlowSpec router chooses its own burst size.

**Test.** `VerifiedClientMayConnectInParallel` in `NftablesKernelTest` and `XdpProgramTest`.
