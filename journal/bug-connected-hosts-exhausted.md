# Ended transfers used up the connected hosts

An independent tester (a model) saw a victim's clients limited after 65 s in which a new one began a transfer every 2 s,
and noticed in the source that a check for replies starts a watch.

**Cause.** Each of the 16 connected hosts was kept for 70 s after its last sample, and further ones were ignored. The
check's requests were not passive, so the probes stopped learning that host's traffic.

**Fix.** A host without a sample in the evidence window yields to a new one. The requests are passive.

**Cost.** None.

**Test.** `ConnectedHostsTest.EndedDownloadsYieldToNewOnes`; that fixture also rejects a request that is not passive.
