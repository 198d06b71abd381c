# A roster change or a restore isolated a member for good

**Found by:** an independent tester (a model).

**Symptom:** A roster that changed a member's only neighbor, moved a manager or removed the installing replica never reached some members. A manager with a restored or empty disk returned to
an old roster, and never connected again if its neighbor had moved or rotated its CA. After its own member's CA rotation, it did not start.

**Cause:** Rosters spread only over the connections that both ends' rosters allow, which are what the new roster changes.

**Fix:** A manager offers its roster to disconnected peers on a connection of its own, for which the receiver needs only the alliance's signatures. Connections that a roster ends last 5 s longer,
which also serves receivers of earlier releases. A manager with `auto_install` starts from a roster that lists one of its retired keys. [key-changes](key-changes.md) has the options.

**Cost:** One TLS handshake per disconnected peer and 16 s, which a receiver of an earlier release logs as failed. Any host can send a manager an offer of 32 KiB after a handshake.

**Test:** `test_roster_delivery.py`.
