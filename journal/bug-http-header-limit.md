# Headers in segments bypass their limit

**Found by:** an independent tester (a model).

**Symptom:** 32 connections without a token grew a manager to 770 MiB in 8 s.

**Cause:** Beast applies `header_limit` to the bytes that it has not consumed yet. It consumes the complete fields of a
segment that ends one byte into the next field.

**Fix:** A limit bounds what is stored. `BoundedHttpParser` adds up the target and every field.

**Cost:** None known.

**Test:** `HttpServerTest.LimitsHeadersThatArriveInSegments`.
