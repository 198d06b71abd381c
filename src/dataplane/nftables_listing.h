// Stores a rule in its gate, and reads the rules in force back from the kernel.
#pragma once

#include <functional>
#include <string>

#include "dataplane/nftables_ruleset.h"

namespace bifrost {

// Runs a script as one transaction and returns its output as JSON. Only "list set" returns the
// elements of a named set. Blocks.
using NftablesRunner = std::function<Result<std::string>(const std::string& script)>;

struct NftablesListing {
  NftablesRules rules;         // Those that are in force.
  std::string cleanup_script;  // Deletes the objects of all others; empty if there are none.
};

// Creates the rule's gate, which starts its timeout but affects no packet yet.
Result<std::string> build_gate_script(const NftablesConfig& config, const NftablesRule& entry,
                                      TimePoint now);

// `known_rules` are those that the caller last installed or listed, whose gates need not be read
// again, or null after a start or a failure. `now` is a time before the call.
// Outbound rules on `recreated_links` count as missing: some kernels keep the egress chain of a
// deleted interface and do not attach it to a new one of that name, which no listing shows.
Result<NftablesListing> read_nftables_listing(const NftablesConfig& config,
                                              const NftablesRunner& run_script,
                                              const NftablesRules* known_rules, TimePoint now,
                                              const std::set<LinkId>& recreated_links = {});

}  // namespace bifrost
