# An HTTP trailer aborts a daemon

**Found by:** an independent tester (a model).

**Symptom:** A chunked request without a token, or a webhook's response, with a trailer of 70,000 bytes ended the
process with `std::length_error`.

**Cause:** Beast's `header_limit` does not cover trailers, it throws on a field of 64 KiB, and the server and the client
both rethrew.

**Fix:** Outside bytes end their connection, never the process. `BoundedHttpParser` counts trailers toward the header
limit and discards them, in the server and the client. Any other exception closes its connection or fails its request.
The client's buffer is bounded, and two fuzz targets use the real read paths.

**Cost:** Trailers over 16 KiB get 431.

**Test:** `HttpServerTest.CountsTrailersTowardHeaderLimit`, `ExceptionClosesOnlyItsConnection` and
`HttpClientTest.FailsOnOversizedTrailer`.
