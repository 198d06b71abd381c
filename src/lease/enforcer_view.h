#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "lease/rule.h"

namespace bifrost {

// One of a manager's enforcers, for status displays.
struct EnforcerView {
  std::string name;
  bool is_connected = false;
  bool is_data_plane_ready = false;
  bool may_lack_decisions = false;  // New leases need an operator's approval.
  bool is_restoring = false;        // Its data plane may hold leases that it has not listed.
  bool is_auditor = false;          // This replica records the ends of its leases.
  bool is_router_wide = false;
  uint32_t rule_count = 0;
  uint32_t max_rule_count = 0;
  std::map<Asn, uint32_t> requester_rule_counts;
  RuleFeatures rule_features = 0;  // The latest that the data plane has reported.
  bool are_features_known = false;
  std::vector<std::string> warnings;  // About its data plane.

  // The features for which rules are chosen. A rule that needs a missing one is only refused, but
  // one that omits a present one drops clients.
  RuleFeatures get_assumed_features() const {
    return are_features_known ? rule_features : kAllRuleFeatures;
  }
};

}  // namespace bifrost
