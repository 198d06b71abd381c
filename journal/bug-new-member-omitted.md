# A trace is complete without a new member

**Found by:** an independent tester (a model).

**Symptom:** During a roster's rollout, half of the traces were complete and "not seen", although a new member had
recorded the packets.

**Cause:** Only an answer from a replica with the newer roster installed could add that member to the unreached ones.
The origin ignored the verified copy that it held itself.

**Fix:** A trace accounts for every member that its origin knows of. The roster in force names the members that only the
received one lists, and each broadcast reports them as `not_in_roster`.

**Cost:** Traces are incomplete from the moment that a roster with a new member arrives until it is installed.

**Test:** `DelegationTest.MemberOfReceivedRosterIsListed`.
