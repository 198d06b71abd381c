# A slow socket router gets all rules again after every listing

**Found by:** an independent tester (a model).

**Symptom:** With 30 rules and 250 ms for each command, a router got 234 `set` commands in 60 s instead of 90, and
revocations took 7 to 14 s.

**Cause:** Listed lifetimes counted from the time at which `list` was sent. Behind 1.5 s of other commands every rule
seemed too short and was sent again, which delayed the next listing.

**Fix:** A listed expiry is a lower bound that excludes the wait behind other commands. Each reply is dated by the
progress of the router's clock since the previous one.

**Cost:** None known.

**Test:** `SocketDataPlaneTest.ListedExpiryIsTightLowerBoundBehindQueuedCommands`.
