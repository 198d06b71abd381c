// What the tests of the af_packet and XDP inputs share.
#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>

#include "capture/sockets.h"
#include "tests/unit/capture/capture_builders.h"

namespace bifrost {

// Runs in a new network namespace that holds only the veth pair "probe" and "peer".
class LiveInputTest : public testing::Test {
 protected:
  static constexpr Direction kIn = wire::DIRECTION_IN;
  static constexpr Direction kOut = wire::DIRECTION_OUT;

  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    create_link();
  }
  void TearDown() override { setns(original_namespace_.get(), CLONE_NEWNET); }

  static void run_command(const std::string& command) { ASSERT_EQ(system(command.c_str()), 0); }

  static void create_link() {
    // With IPv6, the kernel would send packets of its own.
    run_command("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6");
    run_command("ip link add name probe up type veth peer name peer && ip link set dev peer up");
  }

  static void send_packets(const char* interface_name, PacketSpec spec, size_t count = 1,
                           uint8_t segment_size = 0) {
    const FileDescriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
    ASSERT_TRUE(set_socket_option(sender, SOL_PACKET, PACKET_VNET_HDR, "PACKET_VNET_HDR", 1));
    std::array<uint8_t, 10> virtio_header{};
    if (segment_size > 0) virtio_header = {1, 1, 54, 0, segment_size, 0, 34, 0, 16, 0};  // TCPv4.
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_ifindex = int(if_nametoindex(interface_name))};
    for (size_t i = 0; i < count; ++i, ++spec.tcp_sequence) {
      const std::string bytes = std::string(to_string_view(virtio_header)) + build_frame(spec);
      ASSERT_EQ(sendto(sender.get(), bytes.data(), bytes.size(), 0,
                       reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                bytes.size());
    }
  }

  void drain_inputs() {
    const TimePoint start = clock_.now();
    for (const auto& input : inputs_) {
      do {
        pollfd descriptor{.fd = input->get_descriptor(), .events = POLLIN};
        poll(&descriptor, 1, 5);
        input->drain();
        ASSERT_LT(clock_.now(), start + 30s);
      } while (sink_.drained_through < start);
    }
  }

  void wait_for_coverage() {
    const TimePoint deadline = clock_.now() + 30s;
    do {
      sink_.gaps = {};
      drain_inputs();
      ASSERT_LT(clock_.now(), deadline);
    } while (!sink_.gaps[kIn].empty());
  }

  const FileDescriptor original_namespace_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  SystemClock clock_;
  RecordingSink sink_;
  std::vector<std::unique_ptr<CaptureInput>> inputs_;
};

}  // namespace bifrost
