# A token named `bifrost` acted as the manager

**Found by:** a tester (a model), on the daemons.

**Symptom:** Its close did not silence the detector, and the audit log showed it as an automatic one.

**Cause:** The actor's name distinguishes the manager's own changes.

**Fix:** Such a token acts as `token:bifrost`, which no configuration can name. Refusing the name would have stopped an upgraded
manager.

**Tests:** `ApiConfigTest.TokenCannotActAsTheManager`.
