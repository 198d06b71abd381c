#include "capture/capture_interface.h"

#include <arpa/inet.h>
#include <linux/ethtool.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "capture/sockets.h"

namespace bifrost {
namespace {

// `data` is the argument of SIOCETHTOOL.
Result<ifreq> query_interface(const FileDescriptor& socket, const std::string& interface_name,
                              unsigned long operation, void* data = nullptr) {
  ifreq request{};
  if (interface_name.size() >= IFNAMSIZ) {
    return make_input_error("interface name {} exceeds {} characters", interface_name,
                            IFNAMSIZ - 1);
  }
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(data);
  if (ioctl(socket.get(), operation, &request) == 0) return request;
  return make_system_error("query the interface", interface_name);
}

Result<> check_carrier(const FileDescriptor& socket, const std::string& interface_name,
                       bool has_socket_error = false) {
  BIFROST_ASSIGN(const ifreq flags, query_interface(socket, interface_name, SIOCGIFFLAGS));
  if (!has_socket_error && (flags.ifr_flags & IFF_RUNNING) != 0) return {};
  return make_error(ErrorCode::kUnavailable, "the interface is down");
}

FileDescriptor open_control_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

}  // namespace

Result<std::unique_ptr<CaptureInterface>> CaptureInterface::open(const std::string& name,
                                                                 bool is_promiscuous) {
  // Closing a packet socket waits for an RCU grace period, which each retry would cost.
  BIFROST_TRY(check_carrier(open_control_socket(), name));
  std::unique_ptr<CaptureInterface> interface(new CaptureInterface());
  interface->name_ = name;
  BIFROST_ASSIGN(interface->socket_, open_packet_socket(name));
  const FileDescriptor& socket = interface->socket_;
  BIFROST_ASSIGN(const ifreq index, query_interface(socket, name, SIOCGIFINDEX));
  BIFROST_ASSIGN(const ifreq hardware, query_interface(socket, name, SIOCGIFHWADDR));
  interface->index_ = index.ifr_ifindex;
  interface->hardware_type_ = hardware.ifr_hwaddr.sa_family;
  // Only a bound socket gets errors. This EtherType is for local experiments.
  BIFROST_TRY(bind_packet_socket(socket, interface->index_, ETH_P_802_EX1, name));
  BIFROST_ASSIGN(interface->monitor_, CarrierMonitor::open(interface->index_));
  BIFROST_TRY(interface->check_interface());
  if (is_promiscuous) {
    const packet_mreq membership{.mr_ifindex = interface->index_, .mr_type = PACKET_MR_PROMISC};
    BIFROST_TRY(set_socket_option(socket, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
                                  "PACKET_ADD_MEMBERSHIP", membership));
  }
  return interface;
}

Result<> CaptureInterface::monitor_drops() {
  BIFROST_ASSIGN(drop_monitor_, InterfaceDropMonitor::open(index_));
  return {};
}

std::vector<FrameRing*> CaptureInterface::list_rings() {
  std::vector<FrameRing*> rings;
  rings.reserve(rings_.size());
  for (const auto& ring : rings_) rings.push_back(ring.get());
  return rings;
}

Result<> CaptureInterface::check_interface() {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  BIFROST_TRY(check_carrier(socket_, name_, error != 0));
  return check_ ? check_() : Result<>();
}

size_t count_receive_queues(const std::string& interface_name) {
  constexpr std::string_view kLowerPrefix = "lower_";
  const FileDescriptor control = open_control_socket();
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  if (query_interface(control, interface_name, SIOCETHTOOL, &channels))
    return std::max<size_t>(channels.rx_count + channels.combined_count, 1);
  // The frames of a bond, bridge or VLAN interface keep the queue index of their port.
  size_t count = 1;
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator("/sys/class/net/" + interface_name, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kLowerPrefix))
      count = std::max(count, count_receive_queues(name.substr(kLowerPrefix.size())));
  }
  return count;
}

}  // namespace bifrost
