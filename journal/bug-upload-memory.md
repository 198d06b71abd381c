# Concurrent uploads exceed 256 MiB

**Found by:** an independent tester (a model).

**Symptom:** 2,000 clients that uploaded captures took a manager to 276 to 367 MiB.

**Cause:** Each connection kept a read buffer of 64 KiB, also after a refusal, and responses held more memory than was
counted.

**Fix:** A read buffer is at most an eighth of its admitted body and is freed with it. Refused bodies share one buffer.
A response holds one chunk of its counted size. The same run peaked at 174 MiB.

**Cost:** A body under 512 KiB takes up to eight reads.

**Test:** `test_refused_uploads_keep_no_read_buffer`.
