#include "dataplane/routed_interface.h"

#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <cstring>

#include "common/files.h"
#include "dataplane/netlink_dump.h"
#include "dataplane/nftables_ruleset.h"

namespace bifrost {
namespace {

constexpr size_t kAttributesOffset = sizeof(nlmsghdr) + sizeof(ifinfomsg);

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

std::string find_prerouting_bypass(const RoutedInterface& interface,
                                   const std::set<std::string>& flowtable_interfaces) {
  if (interface.is_bridge && !(is_sysctl_enabled("bridge/bridge-nf-call-iptables") &&
                               is_sysctl_enabled("bridge/bridge-nf-call-ip6tables"))) {
    return "bridged packets";
  }
  if (is_sysctl_enabled(fmt::format("mpls/conf/{}/input", interface.name)))
    return "label-switched packets";
  return flowtable_interfaces.contains(interface.name) ? "flows that are offloaded to a flowtable"
                                                       : "";
}

std::set<std::string> parse_flowtable_interfaces(std::string_view message) {
  message.remove_prefix(std::min(message.size(), sizeof(nlmsghdr) + sizeof(nfgenmsg)));
  std::string_view devices =
      find_attribute(find_attribute(message, NFTA_FLOWTABLE_HOOK), NFTA_FLOWTABLE_HOOK_DEVS);
  std::set<std::string> names;
  while (!devices.empty()) {
    names.emplace(find_text_attribute(devices, NFTA_DEVICE_NAME));
    const size_t size = RTA_SPACE(find_attribute(devices, NFTA_DEVICE_NAME).size());
    devices.remove_prefix(std::min(size, devices.size()));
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

Result<std::map<uint32_t, std::set<std::string>>> list_child_interfaces() {
  std::map<uint32_t, std::set<std::string>> children;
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
        const std::string_view kind = find_link_kind(attributes);
        const std::string_view parent = find_attribute(attributes, IFLA_LINK);
        uint32_t parent_index = 0;
        if ((kind != "macvlan" && kind != "ipvlan") || parent.size() != sizeof(parent_index) ||
            !find_attribute(attributes, IFLA_LINK_NETNSID).empty()) {
          return;
        }
        parent.copy(reinterpret_cast<char*>(&parent_index), sizeof(parent_index));
        if (const auto name = parse_interface_name(find_text_attribute(attributes, IFLA_IFNAME))) {
          children[parent_index].insert(*name);
        }
      }));
  return children;
}

}  // namespace bifrost
