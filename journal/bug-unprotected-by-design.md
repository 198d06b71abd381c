# What the security model leaves unprotected

A model reread "Not protected" in [security.md](../docs/security.md). The one hole that an ordinary configuration opened
and that the protocol could close was the [webhook's token](bug-webhook-token-unencrypted.md).
[Lying members](bug-lease-limits-without-a-fix.md) have their own entry. This is the state at 3ceab89; [several were fixed since](trust-between-members.md#the-security-issues-of-3ceab89).

| Limit | Why it remains | Expected failure |
|---|---|---|
| One node's certificate cannot be revoked | Probes and enforcers trust only their CA file, and learn everything else from a manager, which may be the stolen node. A revocation list would have to be installed on each host, as a new CA is. Managers are also removed by name in the roster | `AuthenticationTest.KnownIssueReplacedCertificateStillConnects` |
| A manager without an honest peer misses a revocation | It receives the same messages as if no new roster existed. Only an expiry could tell, and a missed signing date would then [stop the alliance](roster-and-pki.md#rollback-after-a-lost-disk) | `RosterExchangeTest.KnownIssueManagerWithoutAnHonestPeerMissesRevocation` |
| A mirror tunnel accepts any sender, and pcap and sFlow check only the address | Routers send ERSPAN, GRE, VXLAN and sFlow without authentication. An address check would stop only senders that cannot forge one, as those of a spoofed flood can. None of these inputs is on by default, and pcap and sFlow need a list of senders beyond loopback | `FrameDispatcher.KnownIssueTunnelAcceptsAnySender` |
| The socket data plane and BGP without a password are not authenticated | The router chooses the protocol. The first is refused beyond loopback without `allow_plaintext` | None: both are the operator's choice |
| Many hosts delay a peer that the roster lists by host name | A peer is anonymous until its handshake, which is the work that the limit bounds. A peer that is listed by address has a budget of its own, and established connections are unaffected | `HandshakeLimiterTest.KnownIssueManySourcesExcludeAPeerWithAHostName` |
| The event log grows | It is the audit log. The lease quota bounds one member's rate | None |
| Forged partial checksums cause a gap | A forger can send the very bytes that a mirror records for a [merged packet](capture-fidelity.md#short-merged-packets), so the probe must answer "unknown" for both. Matches still count, and a [flood is still limited](bug-lasting-gap-prevents-limit.md). A gap per flow would narrow the effect, and was not built | `FrameDispatcher.KnownIssueForgedPartialChecksumsCauseAGap` |
| Late ACKs delay a limit by up to 9 s | A sender that completes handshakes late is a [slow client](bug-slow-clients-fail-handshakes.md), whose link L2 protects. The delay is within L4's 30 s | None: the limit meets its deadline |
