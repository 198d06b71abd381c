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

// `message` is an NFT_MSG_NEWFLOWTABLE. A wildcard is a prefix followed by "*".
std::set<std::string> parse_flowtable_interfaces(std::string_view message);
// Returns the names of the interfaces of every table's flowtables.
Result<std::set<std::string>> list_flowtable_interfaces();

// The interfaces above and below one.
struct InterfaceStack {
  // Its macvlan and ipvlan interfaces. The IP hooks see their names for packets that a probe on the
  // parent records.
  std::set<std::string> children;
  std::set<std::string> ports;  // Of a bridge or bond.
  std::string vlan_parent;
  bool is_shared = false;  // It receives packets for other links too, such as its VLANs.
};

// By interface index.
Result<std::map<uint32_t, InterfaceStack>> list_interface_stacks();

struct InboundHook {
  std::set<std::string> ingress_devices;  // Empty for the prerouting hook.
  std::string bypass;  // Names the packets that the interface can forward without the hook.
  bool precedes_capture = false;  // It runs before the interface's packet sockets.
};

// Bridged and offloaded packets pass only an ingress hook, but that cannot tell which upper
// interface a packet is for. No hook can match the IP header behind an MPLS label.
InboundHook choose_inbound_hook(const RoutedInterface& interface, const InterfaceStack& stack,
                                const std::set<std::string>& flowtable_interfaces);

}  // namespace bifrost
