#include "dataplane/routed_interface.h"

#include <libmnl/libmnl.h>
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
  return RoutedInterface{static_cast<uint32_t>(link.ifi_index), std::move(primary_name)};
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
        const std::string_view kind =
            find_text_attribute(find_attribute(attributes, IFLA_LINKINFO), IFLA_INFO_KIND);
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
