# Stored signatures and rosters across changes of keys

## Registers

An enforcer's copy is useful only if a manager with an empty disk can verify it.

| Option | Verdict |
|---|---|
| Write each register again under a higher version | Versions order requests and tie a list's parts together, so they cannot change |
| A register with the hashes of all earlier ones, under the new key | Needs no new wire field, but an enforcer that was down during the rotation lacks it |
| Retire a key only when a majority has the new signatures | A stolen key would stay valid while an enforcer is down, and a CA rotation retires keys by a roster, which cannot wait |
| Only remember the earlier public keys | Safe at any pace, but release 923a3717 has already discarded the keys of its CA rotations |
| **Sign again, and accept earlier keys in the first read of an enforcer** | Chosen. The first repairs existing members, and the second covers the time until an enforcer has the new signatures |

Bucket digests omit signatures, so an enforcer sends a second set. Signatures have no order: an enforcer keeps the last one that it got, and managers never take one from each other.
A manager leaves the signature of a valid key alone unless its own key replaces that one, so replicas that switch at different times do not undo each other's work.

An enforcer with unverifiable registers could instead count for new writes. That would hide the loss, and a write could lose to one of those registers at the enforcer.

## Rosters

| Option | Verdict |
|---|---|
| End connections only after the peer has the roster | Kept, for 5 s. It does nothing for a peer that is down then, or that loses its disk later |
| Store the roster at the enforcers | Misses a member on one host, and a member that never got it |
| Let either manager dial, and accept every member | Misses a rotated CA, which the old roster cannot verify |
| **Offer the roster without client authentication** | Chosen. A roster carries its own signatures. The sender still authenticates the receiver, because a roster is not public |

The offer has the roster's hash and signatures, so a host without a signed roster cannot make a manager parse one. A former member can replay old signatures under a higher version; one transfer per second bounds that.
