# A change with one copy is lost with that disk

**How it shows.** An alert, rate or override is acknowledged while the other replicas are down. The disk is then lost.

**Why no fix is complete.** A replica that reaches no other disk can only refuse the change or keep the only copy. Refusing
would stop a lone replica from limiting floods, and each side of a partition from accepting changes. The reply's copy count
shows which case applies. A close survives because every member's enforcers record it.

**Not tried.** The member's own enforcers could store these changes too. That helps only where an enforcer is reachable
and on another disk, and it needs a second replication protocol.

**Test.** `AcknowledgedChangeTest.KnownIssueOverrideWithOneCopyIsLostWithItsDisk` is an expected failure.
