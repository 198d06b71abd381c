// nftables accepts any interface name. A rule for a misspelled or alternative one, or for a port of
// a bond or bridge, whose name the IP hooks never see, would be confirmed but limit nothing.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/result.h"

namespace bifrost {

// Returns the kind of the interface's master, such as "bond", or "" if it has none. `reply` is the
// kernel's reply to RTM_GETLINK.
Result<std::string_view> parse_master_kind(std::string_view reply);

struct RoutedInterface {
  uint32_t index = 0;
  std::string name;  // The primary one.
  bool is_bridge = false;
};

// Fails unless the interface exists in this network namespace and has no master other than a VRF.
Result<RoutedInterface> find_routed_interface(const std::string& name);

// Names the packets that `interface` can forward without the prerouting hook. Empty if none.
std::string find_prerouting_bypass(const RoutedInterface& interface,
                                   const std::set<std::string>& flowtable_interfaces);
// `message` is an NFT_MSG_NEWFLOWTABLE.
std::set<std::string> parse_flowtable_interfaces(std::string_view message);
// Returns the names of the interfaces of every table's flowtables.
Result<std::set<std::string>> list_flowtable_interfaces();

// Returns the names of the macvlan and ipvlan interfaces on each interface index. The IP hooks see
// their names for packets that a probe on the parent records.
Result<std::map<uint32_t, std::set<std::string>>> list_child_interfaces();

}  // namespace bifrost
