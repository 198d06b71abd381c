#include "dataplane/routed_interface.h"

#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/files.h"
#include "dataplane/nftables_ruleset.h"
#include "xdp/netlink_dump.h"

namespace bifrost {
namespace {

constexpr size_t kAttributesOffset = sizeof(nlmsghdr) + sizeof(ifinfomsg);
constexpr uint16_t kDevicePrefixAttribute = 2;  // NFTA_DEVICE_PREFIX of Linux 6.17.

// Returns the payload of the attribute `type`, which is empty if `attributes` has none.
std::string_view find_attribute(std::string_view attributes, uint16_t type) {
  for (rtattr header{}; attributes.size() >= sizeof(header);) {
    std::memcpy(&header, attributes.data(), sizeof(header));
    if (header.rta_len < sizeof(header)) break;
    if ((header.rta_type & NLA_TYPE_MASK) == type) {
      return attributes.substr(sizeof(header), header.rta_len - sizeof(header));
    }
    attributes.remove_prefix(std::min<size_t>(RTA_ALIGN(header.rta_len), attributes.size()));
  }
  return {};
}

std::string_view find_text_attribute(std::string_view attributes, uint16_t type) {
  const std::string_view text = find_attribute(attributes, type);
  return text.substr(0, text.find('\0'));
}

// Returns 0 if `attributes` has none.
uint32_t find_index_attribute(std::string_view attributes, uint16_t type) {
  uint32_t index = 0;
  find_attribute(attributes, type).copy(reinterpret_cast<char*>(&index), sizeof(index));
  return index;
}

std::string_view find_link_kind(std::string_view attributes) {
  return find_text_attribute(find_attribute(attributes, IFLA_LINKINFO), IFLA_INFO_KIND);
}

bool is_sysctl_enabled(const std::string& name) {
  return read_file("/proc/sys/net/" + name).value_or("").starts_with('1');
}

// Returns the kernel's reply to RTM_GETLINK.
Result<std::string> query_link(const std::string& name) {
  const int index = static_cast<int>(if_nametoindex(name.c_str()));
  if (index == 0) return make_error(ErrorCode::kNotFound, "interface {} does not exist", name);
  const struct {
    nlmsghdr header;
    ifinfomsg link;
  } request{{sizeof(request), RTM_GETLINK, NLM_F_REQUEST}, {.ifi_index = index}};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!netlink || send(netlink.get(), &request, sizeof(request), 0) < 0) {
    return make_system_error("query the interface", name);
  }
  std::string reply(32 << 10, '\0');
  // The kernel replies during send().
  const ssize_t size = recv(netlink.get(), reply.data(), reply.size(), MSG_DONTWAIT);
  reply.resize(std::max<ssize_t>(size, 0));
  return reply;
}

}  // namespace

Result<std::string_view> parse_master_kind(std::string_view reply) {
  nlmsghdr header{};
  if (reply.size() >= kAttributesOffset) std::memcpy(&header, reply.data(), sizeof(header));
  if (header.nlmsg_type != RTM_NEWLINK) {
    return make_error(ErrorCode::kIo, "the kernel did not describe the interface");
  }
  return find_text_attribute(find_attribute(reply.substr(kAttributesOffset), IFLA_LINKINFO),
                             IFLA_INFO_SLAVE_KIND);
}

Result<RoutedInterface> find_routed_interface(const std::string& name) {
  BIFROST_ASSIGN(const std::string reply, query_link(name));
  BIFROST_ASSIGN(const std::string_view kind, parse_master_kind(reply));
  if (!kind.empty() && kind != "vrf") {
    return make_input_error("interface {0} is a {1} port; configure the {1} interface instead",
                            name, kind);
  }
  ifinfomsg link{};
  std::memcpy(&link, reply.data() + sizeof(nlmsghdr), sizeof(link));
  BIFROST_ASSIGN(std::string primary_name,
                 parse_interface_name(find_text_attribute(
                     std::string_view(reply).substr(kAttributesOffset), IFLA_IFNAME)));
  return RoutedInterface{
      static_cast<uint32_t>(link.ifi_index), std::move(primary_name),
      find_link_kind(std::string_view(reply).substr(kAttributesOffset)) == "bridge"};
}

InboundHook choose_inbound_hook(const RoutedInterface& interface, const InterfaceStack& stack,
                                const std::set<std::string>& flowtable_interfaces) {
  const auto is_offloaded = [&](const std::string& name) {
    return !name.empty() &&
           std::ranges::any_of(flowtable_interfaces, [&](std::string_view pattern) {
             return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                           : name == pattern;
           });
  };
  constexpr const char* kOffloadedFlows = "flows that are offloaded to a flowtable";
  const std::set<std::string> devices =
      interface.is_bridge ? stack.ports : std::set{interface.name};
  // br_netfilter runs the prerouting hook when a port receives the packet.
  const bool has_bridged_ipv4_hook =
      interface.is_bridge && is_sysctl_enabled("bridge/bridge-nf-call-iptables");
  const bool has_bridged_ipv6_hook =
      interface.is_bridge && is_sysctl_enabled("bridge/bridge-nf-call-ip6tables");
  InboundHook hook{.precedes_capture = has_bridged_ipv4_hook || has_bridged_ipv6_hook};
  if (interface.is_bridge && !(has_bridged_ipv4_hook && has_bridged_ipv6_hook)) {
    hook.bypass = "bridged packets";
  } else if (is_offloaded(interface.name) || std::ranges::any_of(devices, is_offloaded)) {
    hook.bypass = kOffloadedFlows;
  }
  const auto is_valid_name = [](const std::string& name) {
    return parse_interface_name(name).has_value();
  };
  if (!hook.bypass.empty() && !stack.is_shared && std::ranges::all_of(devices, is_valid_name)) {
    hook = {.ingress_devices = devices, .precedes_capture = interface.is_bridge};
  }
  if (is_offloaded(stack.vlan_parent)) hook.bypass = kOffloadedFlows;
  if (is_sysctl_enabled(fmt::format("mpls/conf/{}/input", interface.name))) {
    hook.bypass = "label-switched packets";
  }
  return hook;
}

std::set<std::string> parse_flowtable_interfaces(std::string_view message) {
  message.remove_prefix(std::min(message.size(), sizeof(nlmsghdr) + sizeof(nfgenmsg)));
  std::string_view devices =
      find_attribute(find_attribute(message, NFTA_FLOWTABLE_HOOK), NFTA_FLOWTABLE_HOOK_DEVS);
  std::set<std::string> names;
  for (rtattr header{}; devices.size() >= sizeof(header);) {
    std::memcpy(&header, devices.data(), sizeof(header));
    const uint16_t type = header.rta_type & NLA_TYPE_MASK;
    if (header.rta_len < sizeof(header)) break;
    names.insert(std::string(find_text_attribute(devices, type)) +
                 (type == kDevicePrefixAttribute ? "*" : ""));
    devices.remove_prefix(std::min<size_t>(RTA_ALIGN(header.rta_len), devices.size()));
  }
  return names;
}

Result<std::set<std::string>> list_flowtable_interfaces() {
  std::set<std::string> names;
  BIFROST_TRY(dump_netlink_objects(
      NETLINK_NETFILTER,
      [](nlmsghdr* request) {
        request->nlmsg_type = NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETFLOWTABLE;
        mnl_nlmsg_put_extra_header(request, sizeof(nfgenmsg));
      },
      [&](const nlmsghdr* message) {
        names.merge(parse_flowtable_interfaces(
            {reinterpret_cast<const char*>(message), message->nlmsg_len}));
      }));
  return names;
}

Result<std::map<uint32_t, InterfaceStack>> list_interface_stacks() {
  std::map<uint32_t, InterfaceStack> stacks;
  BIFROST_TRY(dump_netlink_objects(
      NETLINK_ROUTE,
      [](nlmsghdr* request) {
        request->nlmsg_type = RTM_GETLINK;
        mnl_nlmsg_put_extra_header(request, sizeof(ifinfomsg));
      },
      [&](const nlmsghdr* message) {
        const auto attributes =
            std::string_view(reinterpret_cast<const char*>(message), message->nlmsg_len)
                .substr(kAttributesOffset);
        const std::string name(find_text_attribute(attributes, IFLA_IFNAME));
        if (const uint32_t master = find_index_attribute(attributes, IFLA_MASTER)) {
          stacks[master].ports.insert(name);
        }
        const std::string_view kind = find_link_kind(attributes);
        const uint32_t parent = find_index_attribute(attributes, IFLA_LINK);
        if (parent == 0 || !find_attribute(attributes, IFLA_LINK_NETNSID).empty()) return;
        if ((kind == "macvlan" || kind == "ipvlan") && parse_interface_name(name)) {
          stacks[parent].children.insert(name);
        } else if (kind == "vlan") {
          stacks[parent].is_shared = true;
          std::array<char, IF_NAMESIZE> parent_name{};
          if_indextoname(parent, parent_name.data());
          const auto* link = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(message));
          stacks[link->ifi_index].vlan_parent = parent_name.data();
        }
      }));
  return stacks;
}

}  // namespace bifrost
