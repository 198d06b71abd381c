# A name that was not UTF-8 corrupted the store

**Found by:** a tester (a model), on the daemons.

**Symptom:** After one `sign-out` with a name in ISO 8859-1, the manager confirmed no change, and did not start again.

**Cause:** The name became a register's key and a string of an event. Protobuf serializes such a string, but parses it neither
from a peer nor from the disk.

**Fix:** The API refuses such a query parameter, and the registers and the log refuse such a write. A database that has one opens:
the register, which was never confirmed, is skipped, and the audit record loses the name.

**Cost:** Each event is serialized and parsed once more.

**Tests:** `RouteAccessTest.QueryParameterMustBeUtf8`, `ReplicatedLogValidationTest.RefusesEventThatCouldNotBeRead`,
`SqliteStorageTest.OpensSignOutThatAnEarlierReleaseStoredWithInvalidUtf8`.
