# The HTTP client waited for its timeout after a status below 100

**Found by** `http_response_fuzz`, as an input that took 30 s. That is also the fuzzer's limit, so it could fail CI.

**Cause.** The client took such a response for an interim one, read its body to the end of the stream, and then awaited another response there.

**Fix.** An interim response that ends with the stream is an error.

**Test.** `HttpClientTest.StatusBelow100FailsWithoutATimeout`.
