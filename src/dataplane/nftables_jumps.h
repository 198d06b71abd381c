// The base chains, which lead a packet to the rules that contain its address. Rules of one
// precedence and prefix length share a verdict map, so a packet costs one hash lookup for all.
#pragma once

#include "dataplane/nftables_ruleset.h"

namespace bifrost {

// Rewrites the base chains of `rules`, and creates those that are not in `existing`.
std::string build_jump_script(const NftablesConfig& config, const NftablesRules& rules,
                              const NftablesObjects& existing);

}  // namespace bifrost
