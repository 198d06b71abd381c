# Revoking one node's certificate

An exposed node key stayed valid for up to a year. The only remedy was a CA rotation, which takes two roster
versions and a step at every member. A replaced certificate still connected in a transport test.

| Option | Verdict |
|---|---|
| Serial numbers in the roster | Needs the offline quorum, changes the signed format, and probes and enforcers have no roster |
| Short-lived certificates | Needs `ca.key` online, and a failed renewal takes a node down |
| A list in a format of our own | No shorter than the next option, and it works only with Ed25519 CAs |
| **An X.509 CRL that every node passes on** | Chosen. `openssl verify -crl_check` reads it, which a system test uses as an independent check |

- **The list lives in `ca.crt`.** Operators copy that file to every host already, no setting is needed, and a node of protocol
  revision 1 skips the block.
- **A node keeps the union of all lists, not the newest.** A restored configuration directory signs a list that lacks later
  entries, and it would win by date. Dates are ignored too: an expired list must neither readmit a key nor stop a member.
  A CA may have 8 lists of which none includes another, each of at most 64 KiB.
- **A frame type, not an envelope.** All three roles then get it from the transport, and an old node skips it.
- **Lists are sent again every 30 s.** One that precedes the roster with its CA cannot be verified and is ignored.
- **A reload sends the new certificate before the list,** so the node that replaces its key keeps its connections.
- CAs of earlier releases lack the key usage `cRLSign`. Bifrost does not require it; OpenSSL's own check does.

## What has no fix

A node without an honest peer misses a revocation, of a certificate or of a member. In the run where the revocation exists and
every peer withholds it, the node receives the same bytes as in the run where none exists, so it acts alike in both.
Only an expiry could bound that, and it would stop tracing whenever the offline signers are late.
`FirstHonestPeerDeliversARevocation` tests the documented behavior.
