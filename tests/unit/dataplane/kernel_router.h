// A Linux router in a network namespace of the calling thread. Its only links are two TUN devices:
// packets enter on "edge", and every route leads to "core".
#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "common/files.h"
#include "packet/packet_builder.h"

namespace bifrost {

class KernelRouter {
 public:
  KernelRouter() : previous_namespace_(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)) {
    if (unshare(CLONE_NEWNET) != 0) return;
    input_ = create_device("edge");
    is_running_ = input_ &&
                  run_command(
                      "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1"
                      " net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.edge.rp_filter=0"
                      " && ip link set lo up && ip link set edge up") &&
                  recreate_core_interface();
  }
  KernelRouter(const KernelRouter&) = delete;
  KernelRouter& operator=(const KernelRouter&) = delete;
  ~KernelRouter() { setns(previous_namespace_.get(), CLONE_NEWNET); }

  // False without the privilege to create a namespace.
  bool is_running() const { return is_running_; }

  static bool run_command(const std::string& command) {
    return std::system(command.c_str()) == 0;  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }

  bool recreate_core_interface() {
    output_ = FileDescriptor();
    output_ = create_device("core");
    // A qdisc may defer a packet to another CPU, until after forward_packet has read the device.
    return output_ && run_command(
                          "tc qdisc replace dev core root noqueue"
                          " && ip link set core up && ip route add 198.18.0.0/15 dev core"
                          " && ip route add 2001:db8::/64 dev core");
  }

  bool send_frame(std::string_view frame) const {
    return write(input_.get(), frame.data(), frame.size()) > 0;
  }

  // Sends `packet`, and returns how many packets to its destination leave the router as a result.
  int forward_packet(const PacketSpec& packet) const {
    if (!send_frame(build_frame(packet, LinkType::kRawIp))) return 0;
    const std::string_view destination = to_string_view(packet.destination.get_bytes());
    std::array<char, kMaxBuiltFrameSize> buffer{};
    int count = 0;
    for (ssize_t size = 0; (size = read(output_.get(), buffer.data(), buffer.size())) > 0;) {
      if (std::string_view(buffer.data(), size).find(destination) != std::string::npos) ++count;
    }
    return count;
  }

 private:
  static FileDescriptor create_device(std::string_view name) {
    FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    ifreq request{};
    name.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    return ioctl(device.get(), TUNSETIFF, &request) == 0 ? std::move(device) : FileDescriptor();
  }

  FileDescriptor previous_namespace_;
  FileDescriptor input_;
  FileDescriptor output_;
  bool is_running_ = false;
};

}  // namespace bifrost
