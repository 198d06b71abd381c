# Concurrent uploads exceed 256 MiB

**Found by:** an independent tester (a model).

**Symptom:** 2,000 clients that uploaded captures took a manager to 276 to 367 MiB.

**Cause:** Each connection kept a read buffer of 64 KiB, also after a refusal, and responses held more memory than was
counted. A response began with a chunk of up to 2 MiB, several times the size of its upload, and the server counts that chunk only
when its thread gets to write it.

**Fix:** A read buffer is at most an eighth of its admitted body and is freed with it. Refused bodies share one buffer.
A response holds one chunk of 64 KiB. With the daemons and the clients on one core, three runs peaked at 150 to 157 MiB.

**Failed attempts:** With chunks of 2 MiB, the other changes gave 174 MiB on an idle host, but 280 to 302 MiB on one core.

**Cost:** A body under 512 KiB takes up to eight reads. A response is formatted twice after its first chunk, once for its length. Those
runs answered 4,285 to 4,447 uploads, against 4,907 to 5,080 with the larger chunks, on a shared host.

**Tests:** `test_refused_uploads_keep_no_read_buffer`, `TraceServiceTest.UnsentResponseHoldsLessMemoryThanItsUpload`.
