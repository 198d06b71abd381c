// The contents of one rule's two chains, as nftables statements. See nftables_ruleset.h.
#pragma once

#include <string>
#include <vector>

#include "dataplane/nftables_ruleset.h"

namespace bifrost {

// The last statement has the gate's name as its comment.
std::vector<std::string> build_match_statements(const NftablesRule& entry);
// The last statement has the counter's name as its comment.
// They refer to the sets of the other `rules` that have a retransmitted class.
std::vector<std::string> build_limit_statements(const NftablesRule& entry,
                                                const NftablesRules& rules);

}  // namespace bifrost
