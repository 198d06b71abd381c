# Roster and PKI

## Problem

Independent members must authenticate each other without a central service, people edit and email
the roster, and 2,000 managers load a 1,000-member roster at the start of a large lab.

## Trust

One alliance-wide CA would have to be online for every new probe and could impersonate everyone. One
TLS trust store with all members' CAs is OpenSSL's default model, and lets any member issue any
other's name. We verify a certificate against only the CAs of the ASN that it claims. Tests cover the
impersonation in both directions. Session resumption is off, since it would skip that check.

## What is signed

A signature over the file's bytes breaks when an editor changes line endings, and a detached
signature cannot be replaced atomically with its file. The signatures are therefore inside the file
and cover a canonical encoding of its values. A test increments each character of a signed roster in
turn and checks that no different roster verifies.

The price is that the parser runs before verification. A nesting test then crashed the process:
toml++ 3.3 limits nested values but overflows the stack on a key with 200,000 dots. The reader now
refuses such a key first.

Unicode normalization of names is not applied, because the signed form would depend on a Unicode
version. A name converted to NFD fails with the message that the content changed.

## Load time

Three runs of `bifrost-bench rpc` on one core of a busy AMD EPYC VM; 1,000 members, 797 kB.

| | CPU |
|---|---|
| Parse and verify, certificates left encoded | 93, 102, 102 ms |
| Parsing all certificates too would add | 196, 239, 256 ms |

A CA is parsed only in a handshake with its member. I first wrote a cache of parsed CAs and removed
it: a parse is a tenth of a handshake, and handshakes are rare.

## Renewal without an outage

| Option | Result |
|---|---|
| Keep old connections | They end when the old certificate expires or its CA is retired, and `doctor` keeps showing the old date. Not built |
| Reconnect one peer per heartbeat | Built first. Each reconnection loses the messages in flight, and a manager has no second path to a probe |
| **Prove the new key inside the session** | The new key signs a TLS exporter value. No message is lost |

The first version of the last option failed the deployment test. A script runs the rotation faster
than the 2 s roster poll, so a neighbor saw the new certificate before the roster with its CA,
rejected it, and dropped the connection when the old CA went. A rejected certificate is now kept and
checked again at each change of trust. The test renews all certificates and rotates the CA and the
signing key during a flood, and finds no disconnection in any log.

## Rollback after a lost disk

The highest accepted version was only in the data directory. A host restored from a backup had an old roster
and a matching record, so it trusted a revoked member again. It looks the same as a member that has not
installed the new roster yet, so both are one problem.

| Option | Result |
|---|---|
| Keep the version at replicas, probes and enforcers | Fails when they share the restored host, as in the deployment guide |
| Stop when a peer reports a higher version | The report is unsigned, so one neighbor could stop a member |
| Let rosters expire | Needs wall clocks and regular offline signing. A forgotten date stops the alliance |
| Fetch and adopt a peer's signed roster | Removes the operator's review of new members and prefixes. Stolen alliance keys would grant authority at once |
| **Fetch it, and apply only what it removes** | A peer can only reduce authority, and only with a quorum's signatures |

A received roster does not raise the stored version. Otherwise stolen keys could sign the highest
possible version, and a new trust file could not recover from it.

Intersecting version 1 (old key) with version 3 (new key) leaves a member no key. A scripted rotation can
announce version 3 before the 2 s poll has loaded version 2, so a manager reads changed files first.

A manager does not wait for its peers before it serves. A revoked neighbor can therefore connect to a
restored manager until the first honest peer does; its leases end when the revocation arrives.

## A roster that installs itself

At 40 members, each roster change took about 85 commands and 42 hand-offs, and an operator's review at install time added nothing to
the signers' own. `auto_install` now adopts a received roster. The objection in the table above stands, so it is a setting: files
without it keep the old behavior, and `member init` writes it.

The manager cannot write `/etc/bifrost`, so the installed roster is the received one in its data directory. It still does not raise the
stored version: a test installs version 2^63 - 1 under a stolen key, and recovers with a new trust file and version 2. The commands that
read the installed roster had to learn of that file. `retire-keys` copies it back, because a manager with an empty disk could not start
from a roster file that lists none of its keys.

Members' versions are asked for on demand, by an empty query. Flooding a status record per manager would cost 4 million signature
checks at the start of an alliance of 2,000 managers, and 3ceab89 answers the query with its roster version too.

## Node keys without a roster

Replacing the signing key took two roster versions and 174 commands at 40 members, although every manager's host holds that key.

| Option | Verdict |
|---|---|
| The old signing key signs its successor | Its thief can do the same |
| Drop the signing key, and sign with the node certificates | Changes every request and answer, which 3ceab89 would refuse |
| One command to add and one to retire | Four commands with the reloads, and the second pair gets forgotten |
| **The CA signs both steps at once, and the managers time them** | Chosen: one command and a reload |

The addition and the revocation are separate publications. With one, a second rotation would either make a stolen key valid again for
its grace period, or revoke a key that a member of 3ceab89 still needs. Before it switches, a manager asks all members for their release,
and keeps the old key while one lacks it. The old node certificates are revoked at the end of the grace period: a list in `ca.crt` would
spread from the first reloaded node and disconnect the others.

The first version looked only at the members that answered. With the one member of 3ceab89 down and the victim's managers restarted, it
revoked the roster's key, and that member then refused every request for good. A member now counts as old until it answers otherwise. That evidence
is not stored, so a restart or a lost disk can only delay the switch. The cost is that one unreachable member delays the revocation of an exposed
key until the roster changes. Keys that the roster does not list are revoked without a survey, because 3ceab89 never accepted them.

The same mistake remained one level down. One manager answers for its member, and a relay prefers the upgraded one, so a half-upgraded member
always reported the new release, and its other manager lost the key. The answer now covers all of the member's managers: it has no release while
a connected replica has protocol revision 1, and says so if a replica is disconnected, which delays the switch like a silent member.
Asking each manager in turn was rejected, because delegations address members, and relays of 3ceab89 choose the replica themselves.

An exposed CA still needs the signers, because its thief could sign any successor.

## Packaging

The deployment test replaces `systemctl` with a script that applies a unit's user and capabilities,
but not its sandbox. The units were therefore run once under real systemd 252, in a minimal Debian 12
virtual machine with one member: installation, live capture, an nftables limit, reload and purge all
worked. `systemd-analyze security` rates the manager 1.4 and the others 1.7, where 10 is unconfined.

Each role's secrets are in a set-group-ID directory, so the commands need no knowledge of system
users.
