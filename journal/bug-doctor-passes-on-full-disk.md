# `doctor` passed at a manager that could not store

**How it showed.** Found by an independent tester (a model). With a full disk, alerts got 503 and `ready` was false, but
`doctor` exited with 0 unless another replica was ahead.

**Cause.** The status had no field for the write error, so `doctor` tested only the history.

**Fix.** The status lists `errors`: a write error, or a roster that lacks the manager. `ready`, `doctor` and the
console's banner use that list.

**Cost.** None.

**Test.** `test_manager_reports_and_recovers_from_resource_limits`.
