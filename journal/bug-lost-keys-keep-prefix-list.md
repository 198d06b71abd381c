# The prefix lists of lost signing keys stayed in force

**Found by:** a model, by reading the source.

**Symptom:** After a member had lost its disks and keys, the others kept its earlier lists, that of a removed BMP router for good.

**Cause:** A list under a former key applies until it is replaced, but was not passed on, so its member could not know of it.

**Fix:** A neighbor sends such a list to its member. If that source has not published within 10 minutes, the member publishes an
empty list with the lowest version.

**Cost:** The member cannot verify the report, so a neighbor can make it publish empty lists for up to 64 of its 128 sources. A
manager of an earlier release counts the report as a refused publication.

**Tests:** `PublicationExchangeTest.MemberThatHasLostItsKeysWithdrawsTheSourcesThatDoNotReturn`.
