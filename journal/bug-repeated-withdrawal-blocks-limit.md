# A repeated withdrawal blocked a limit

**How it showed.** Found by an independent tester (a model). A former relay repeated one signed withdrawal 25 times a
second, and every order got `stale_nonce`.

**Cause.** Each repetition moved the tombstone to the current time.

**Fix.** A repeated request changes no answer. A withdrawal moves the tombstone only if its nonce is newer, and never
past that nonce's expiry.

**Cost.** None.

**Test.** `SharingTest.RepeatedWithdrawalRejectsNoLaterOrder`.
