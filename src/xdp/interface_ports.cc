#include "xdp/interface_ports.h"

#include <libmnl/libmnl.h>
#include <linux/ethtool.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "common/files.h"
#include "xdp/netlink_dump.h"

namespace bifrost {

Result<std::map<uint32_t, uint32_t>> list_port_masters(const std::set<uint32_t>& master_indexes) {
  std::map<uint32_t, uint32_t> masters;
  BIFROST_TRY(dump_netlink_objects(
      NETLINK_ROUTE,
      [&](nlmsghdr* request) {
        request->nlmsg_type = RTM_GETLINK;
        mnl_nlmsg_put_extra_header(request, sizeof(ifinfomsg));
        mnl_attr_put_u32(request, IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
        if (master_indexes.size() == 1)
          mnl_attr_put_u32(request, IFLA_MASTER, *master_indexes.begin());
      },
      [&](const nlmsghdr* message) {
        const uint32_t port = static_cast<ifinfomsg*>(mnl_nlmsg_get_payload(message))->ifi_index;
        const auto read_master = [](const nlattr* attribute, void* output) {
          if (mnl_attr_get_type(attribute) == IFLA_MASTER)
            *static_cast<uint32_t*>(output) = mnl_attr_get_u32(attribute);
          return MNL_CB_OK;
        };
        uint32_t master = 0;
        mnl_attr_parse(message, sizeof(ifinfomsg), read_master, &master);
        if (master_indexes.contains(master) && !master_indexes.contains(port))
          masters[port] = master;
      }));
  return masters;
}

Result<> check_vlan_tags_reach_xdp(uint32_t interface_index) {
  const FileDescriptor control(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_value flags{.cmd = ETHTOOL_GFLAGS};
  ifreq request{};
  request.ifr_data = reinterpret_cast<char*>(&flags);
  if (if_indextoname(interface_index, request.ifr_name) != nullptr &&
      ioctl(control.get(), SIOCETHTOOL, &request) == 0 && (flags.data & ETH_FLAG_RXVLAN) != 0) {
    return make_input_error(
        "interface {0} strips VLAN tags before XDP; run `ethtool -K {0} rxvlan off`",
        std::string(request.ifr_name));
  }
  BIFROST_ASSIGN(const auto masters, list_port_masters({interface_index}));
  for (const auto& [port, master] : masters) BIFROST_TRY(check_vlan_tags_reach_xdp(port));
  return {};
}

}  // namespace bifrost
