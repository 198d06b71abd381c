# Repeating a victim's old query prevents its limit

**Found by:** an independent tester (a model).

**Symptom:** A member off the path repeated one signed trace of the victim 1,100 times a second. The evidence test then
needed 2,199 matches, and the flood was never limited.

**Cause:** A signed request never expired, and each new reference time executed it again and added trials.

**Fix:** A repeated request costs its signer next to nothing. A request now carries its process's clock, and a receiver
refuses one that a later request of that process, or its own first arrival, shows to be over 11 s old. Until then each
neighbor can have it executed twice.

**Failed attempts:** A signed wall-clock time would be simpler, but a clock step must not affect queries. An offset
learned from earlier requests would refuse an origin for good after its host was suspended. Neither was built.

**Cost:** Two new fields in `Request`. Requests of 0.4.0 are only counted, so they can be executed twice in every 11 s.
A manager that has just started executes each old request once, if they arrive in order.

**Test:** `RepeatedRequestTest.NeighborCannotHaveRequestExecutedWithoutEnd`.
