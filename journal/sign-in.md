# OpenID Connect

## Problem

The audit log said `operator` unless each engineer had a token file at each replica. A provider solves that, but an attack may take the provider down
too, and a load balancer sends consecutive requests to different replicas. The options were chosen on their failure modes, without measurements.

## Library and test provider

| Debian package | Verdict |
|---|---|
| libjwt 1.10, cpp-jwt | No JWK, so keys would need conversion by hand |
| Rhonabwy | Complete, but adds GnuTLS and curl to the manager |
| **libjose** | Chosen: JWS and JWK on OpenSSL, which is linked already. It has no EdDSA, and checks no claims, which takes 20 lines |

The tests run Glewlwyd, which starts in under a second from a SQLite file. It showed two things that a mock would not have:

- It does not percent-decode `client_secret_basic` credentials, although RFC 6749 requires the encoding. Our encoder also escaped `-`, `.` and `_`, so most secrets
  would have failed. It now leaves the unreserved characters alone; a secret with `+` or `/` still fails there.
- Its access tokens join several groups with commas. We do not split them, because an LDAP group name has commas.

Its package fails to configure without a database unless debconf is told "No configuration".

## Sessions

| Option | Verdict |
|---|---|
| The console keeps the provider's tokens and refreshes them | Needs CORS, a wider content security policy, and a provider that is up every few minutes |
| A random token in a register | The next request can reach a replica before the register does, and never does in a partition |
| A key per replica | A session ends at a failover |
| **Claims signed with the member's signing key** | Chosen. Every replica has that key and its rotation already |

A session holds the matched claims and not the role, so a reload that removes a grant ends the access at once. A signed token cannot be withdrawn, so a
sign-out writes one register per person, whose version ends all earlier sessions. A register per session would let a customer grow the store.

There is no cookie, and so no request forgery to prevent.

## Keys

Authentication runs on a request's headers, before its body is admitted, and must not wait for the network. A token with an unknown key therefore gets 503 and
triggers a fetch, at most every 2 s; once a fetch after it has succeeded, that key gets 401. Answering 401 whenever the last fetch was recent was simpler, but
anybody could then keep a new key invalid by sending invented ones.

The keys are not stored. After a restart during an outage, the provider's bearer tokens get 503, while sessions and static tokens work.

## Policy changes

The last recorded settings are a file in the data directory. A register would survive a lost disk, but a start would have to wait for its catch-up; a search of
the event log reads all of it when nothing has changed. The first start records nothing, so a manager with a lost disk misses an edit made at that time.
