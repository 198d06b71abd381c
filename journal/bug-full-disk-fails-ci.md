# A full disk failed CI, and the output did not say so

**Found by:** CI.

**Symptom:** Two builds and twelve system tests failed. The last lines named the tests, so the tests' timing was suspected.

**Cause:** The disk was full. Every system test kept its files, also those that passed, and earlier runs had left theirs. Daemons that could not print
their error then aborted, because `fmt::print` throws, and that looked like a crash.

**Fix:** A test that passes deletes its files. `scripts/test` refuses to start without room for its builds, and ends with each failed step's cause. A lab
that fails to start shows the node's log, and a command that cannot print its error still exits with status 1.

**Test:** `test_error_that_cannot_be_printed_gives_status_1`.
