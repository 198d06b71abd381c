// Stores a rule in its gate, and reads the rules in force back from the kernel.
#pragma once

#include <functional>
#include <string>

#include "dataplane/nftables_tables.h"

namespace bifrost {

// Runs a script as one transaction and returns its output as JSON. Blocks.
using NftablesRunner = std::function<Result<std::string>(const std::string& script)>;

struct NftablesListing {
  NftablesRules rules;           // Those that are in force.
  std::string cleanup_script;    // Deletes the objects of all others; empty if there are none.
  DropCounts ended_drop_counts;  // Of the rules that are no longer in force.
  std::map<std::string, uint64_t> table_handles;
};

// Creates the rule's gate, which starts its timeout but affects no packet yet.
Result<std::string> build_gate_script(const NftablesConfig& config, const NftablesRule& entry,
                                      TimePoint now);

using LinkDirection = std::pair<LinkId, Direction>;

// `known` are the rules that the caller last installed or listed, whose gates need not be read
// again. `now` is a time before `contents` was read. Rules on `stale_links` count as missing.
Result<NftablesListing> build_nftables_listing(const NftablesConfig& config,
                                               const NftablesTables& contents,
                                               const NftablesRunner& run_script,
                                               const NftablesRules& known, TimePoint now,
                                               const std::set<LinkDirection>& stale_links = {});

}  // namespace bifrost
