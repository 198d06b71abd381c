# Invalid UTF-8 bypasses the log's throttle

**Found by:** an independent tester (a model).

**Symptom:** 2,000 requests with the byte 0xff in a string wrote 2,000 raw lines to the log.

**Cause:** Protocol Buffers had its default log handler.

**Fix:** What a peer can cause at any rate is counted, and logged once a second in the configured format. The library's
records now go through a `FaultCounter`.

**Cost:** None known.

**Test:** `NodeLoggingTest.ThrottlesAndFormatsErrorsOfProtocolBuffers`.
