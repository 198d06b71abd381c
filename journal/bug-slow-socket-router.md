# A slow socket router is disconnected without end

**Found by:** an independent tester (a model).

**Symptom:** A router that needs 250 ms for each command and holds 30 rules was reconnected every 5 s. The same 10 rules
were never sent, and expired during their floods.

**Cause:** Each command's timeout started when it was queued, not when the router could start it.

**Fix:** Progress is no failure. One timer runs from the previous reply.

**Cost:** None known.

**Test:** `SocketDataPlaneTest.KeepsConnectionWhileSlowRouterWorksThroughCommands`.
