# A probe deleted segments that it could not read

Found by an independent tester (a model). Segment files gave EACCES while a probe started. It deleted them, and their
acknowledged packets became `unknown`.

**Cause.** A read error counted as corruption. A file without records had no end time, so the first write removed it as
expired.

**Fix.** Only data that is known to have expired is deleted. A file with a read error is kept as long as a record
written at the start would be, and is reported as `read_failed`. The next start reads it again.

**Cost.** Such a file takes disk space for 75 s.

**Test.** `DurabilityTest.KeepsAnUnreadableSegmentUntilItMustHaveExpired`.
