// Without auto_install, a roster from a peer may take authority away, but only one that the
// operator installs grants any.
#pragma once

#include "roster/roster.h"

namespace bifrost {

// Returns `installed`, with its version and neighbors, less the members, keys, CAs, managers,
// prefixes, grants and customers that `newer` no longer lists. The entry of `local_asn` stays
// unchanged if it would lose `local_key`, because a manager needs it to run.
Roster apply_revocations(const Roster& installed, const Roster& newer, Asn local_asn,
                         const PublicKey& local_key);

}  // namespace bifrost
