#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace bifrost {

// One of a manager's enforcers, for status displays.
struct EnforcerView {
  std::string name;
  bool is_connected = false;
  bool is_data_plane_ready = false;
  bool may_lack_decisions = false;  // New leases need an operator's approval.
  bool is_router_wide = false;
  uint32_t rule_count = 0;
  uint32_t max_rule_count = 0;
  uint32_t rule_features = 0;         // See RuleFeatures in lease/rule.h.
  std::vector<std::string> warnings;  // About its data plane.
};

}  // namespace bifrost
