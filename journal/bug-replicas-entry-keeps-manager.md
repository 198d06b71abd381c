# A `[[replicas]]` entry keeps a removed manager connected

**Found by:** an independent tester (a model).

**Symptom:** A replica that the roster had removed stayed connected to one that had a `[[replicas]]` address for it.

**Cause:** The configured addresses were peers whether or not the roster listed them.

**Fix:** Only the roster admits a manager. An entry only replaces the address of one that it lists.

**Cost:** None known.

**Test:** `AuthenticationTest.ConfiguredAddressDoesNotAdmitReplicaThatRosterLacks`.
