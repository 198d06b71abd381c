# A full or damaged disk stopped a manager, or hid events

**How it showed.** Found by an independent tester (a model). A manager could not start on a full disk. One corrupt
archive file stopped all replication. A corrupt index hid an event while the replica was `current`.

**Cause.** Opening the database needed a write, a read error failed the whole batch, and the checksums do not cover
indexes.

**Fix.** A start needs no free space, checks the database's integrity and rebuilds its indexes. A read error holds back
only that writer's events, and a process whose own events are unreadable takes a new writer identifier.

The registers brought part of the bug back: a change was confirmed by a flush of all writers' events, so it waited 2 s for the
unreadable ones and reported one copy. The log's own test still passed, because it appends. A change now counts the copies of its own event.

**Cost.** An integrity check of up to 8 MiB of events at each start.

**Test.** `SqliteStorageTest.OpensWhileNoFileCanGrow`, `SqliteStorageTest.RebuildsCorruptIndex`,
`EventArchiveTest.MissingFilesDoNotStopReplicationOfNewEvents`, `IncidentTest.UnreadableOldEventsDelayNoChangeAndHideNoCopy`.
