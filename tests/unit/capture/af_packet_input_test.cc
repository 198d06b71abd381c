#include "capture/af_packet_input.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <thread>

#include "capture/capture_interface.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/capture/live_input_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AfPacketInputTest : public LiveInputTest {
 protected:
  void open_inputs(const FrameOptions& frames, size_t input_count = 1, size_t queue_count = 1) {
    const std::vector<PacketSink*> sinks(input_count, &sink_);
    inputs_ =
        create_af_packet_inputs({frames, "probe", queue_count << 20, queue_count}, clock_, sinks)
            .value();
    wait_for_coverage();
  }
};

TEST_F(AfPacketInputTest, SeparatesReceivedFromSentPackets) {
  open_inputs({DirectionRule::kHost});
  send_packets("peer", make_syn(1));
  send_packets("probe", make_syn(2, "2001:db8::1"));
  drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], ElementsAre(build_digest_input(make_syn(1))));
  EXPECT_THAT(sink_.packets[kOut], ElementsAre(build_digest_input(make_syn(2, "2001:db8::1"))));
  EXPECT_THAT(sink_.gaps, ElementsAre(IsEmpty(), IsEmpty()));
}

TEST_F(AfPacketInputTest, MirrorPortUsesTheStrippedVlanTagAndIgnoresSentFrames) {
  open_inputs({DirectionRule::kVlan, {}, {{{10}, {20}}}});
  PacketSpec spec = make_syn(1);
  spec.vlan_id = 20;
  send_packets("peer", spec);
  send_packets("probe", spec);
  drain_inputs();
  EXPECT_THAT(sink_.packets, ElementsAre(IsEmpty(), ElementsAre(build_digest_input(spec))));
}

TEST_F(AfPacketInputTest, ReportsKernelDropsAsAGapWithTheirFraction) {
  const CounterWatcher kernel_drops("probe_kernel_drops_total");
  open_inputs({});
  send_packets("peer", make_syn(0), 20'000);
  drain_inputs();
  drain_inputs();  // The first call ends at the gap, with a backlog.
  ASSERT_EQ(sink_.gaps[kIn].size(), 1);
  EXPECT_EQ(sink_.gaps[kIn][0].reason, wire::GAP_REASON_CAPTURE_DROPS);
  EXPECT_DOUBLE_EQ(sink_.gaps[kIn][0].lost_fraction, 1 - sink_.packets[kIn].size() / 20'000.0);
  wait_for_coverage();
  EXPECT_GT(kernel_drops.get_increase(), 0);
}

TEST_F(AfPacketInputTest, FanoutDeliversEachPacketOnceAndUsesEveryRing) {
  open_inputs({}, 4);
  const auto is_readable = [](const auto& input) {
    pollfd descriptor{.fd = input->get_descriptor(), .events = POLLIN};
    return poll(&descriptor, 1, 0) == 1;
  };
  // The kernel also closes blocks on a timer, so a ring's capacity depends on the sender's speed.
  std::vector<DigestInput> expected;
  const TimePoint deadline = clock_.now() + 60s;
  while (!std::ranges::all_of(inputs_, is_readable)) {
    ASSERT_LT(clock_.now(), deadline) << "a ring received no packet";
    const PacketSpec spec = make_syn(expected.size());
    send_packets("peer", spec);
    expected.push_back(build_digest_input(spec));
  }
  drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], testing::UnorderedElementsAreArray(expected));
  EXPECT_THAT(sink_.gaps[kIn], IsEmpty());
}

TEST_F(AfPacketInputTest, EachReceiveQueueHasItsOwnRing) {
  run_command("ip link delete dev probe");
  run_command(
      "ip link add name probe up numrxqueues 4 type veth peer name peer numtxqueues 4 && ip link "
      "set dev peer up");
  ASSERT_EQ(count_receive_queues("probe"), 4);
  EXPECT_EQ(count_receive_queues("absent"), 1);
  open_inputs({}, 1, 4);
  run_command("test $(grep -c ' 0003 ' /proc/thread-self/net/packet) = 4");  // ETH_P_ALL.
  std::vector<DigestInput> expected;
  for (uint16_t port = 0; port < 64; ++port) {  // The sender hashes flows to its queues.
    PacketSpec spec = make_syn(port);
    spec.source_port = port;
    send_packets("peer", spec);
    expected.push_back(build_digest_input(spec));
  }
  drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], testing::UnorderedElementsAreArray(expected));
  EXPECT_THAT(sink_.gaps[kIn], IsEmpty());
}

TEST_F(AfPacketInputTest, FramesWithoutAQueueIndexAreSpreadByTheirCpu) {
  std::array<RecordingSink, 2> sinks;
  inputs_ = create_af_packet_inputs({{}, "probe", 1 << 20, 2}, clock_,
                                    std::array<PacketSink*, 2>{&sinks[0], &sinks[1]})
                .value();
  std::array<size_t, 2> expected_counts{};
  for (int cpu = 0; cpu < 8; ++cpu) {
    std::jthread([&] {
      cpu_set_t cpus{};
      CPU_SET(cpu, &cpus);
      if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) return;
      send_packets("peer", make_syn(cpu));
      ++expected_counts[cpu % 2];
    }).join();
  }
  const TimePoint end = clock_.now();
  for (size_t index = 0; index < sinks.size(); ++index) {
    while (sinks[index].drained_through <= end) inputs_[index]->drain();
    EXPECT_EQ(sinks[index].packets[kIn].size(), expected_counts[index]);
  }
  inputs_.clear();
}

TEST_F(AfPacketInputTest, StartsWhileTheInterfaceIsDown) {
  run_command("ip link set dev probe down");
  const std::vector<PacketSink*> sinks(2, &sink_);
  inputs_ = create_af_packet_inputs({{}, "probe", 1 << 20}, clock_, sinks).value();
  drain_inputs();
  EXPECT_EQ(sink_.gaps[kIn].at(0).reason, wire::GAP_REASON_INPUT_DISCONNECTED);
  run_command("ip link set dev probe up");
  wait_for_coverage();
}

TEST_F(AfPacketInputTest, ReportsAMergedPacketBelowTheMtuAsAGap) {
  open_inputs({DirectionRule::kHost});
  PacketSpec spec = make_syn(1);
  spec.tcp_flags = kTcpFlagAck;
  spec.payload_size = 300;
  send_packets("peer", spec, 1, 100);
  drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], IsEmpty());
  EXPECT_EQ(sink_.gaps[kIn].size(), 1);
  EXPECT_THAT(sink_.gaps[kOut], IsEmpty());
}

TEST_F(AfPacketInputTest, ReportsAGapWhileTheInterfaceIsAbsentAndThenResumes) {
  open_inputs({}, 2);
  run_command("ip link delete dev probe");
  drain_inputs();
  EXPECT_EQ(sink_.gaps[kIn].at(0).reason, wire::GAP_REASON_INPUT_DISCONNECTED);
  create_link();
  wait_for_coverage();
  send_packets("peer", make_syn(1));
  drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], ElementsAre(build_digest_input(make_syn(1))));
}

TEST_F(AfPacketInputTest, ReportsACarrierLossBetweenTwoDrains) {
  open_inputs({});
  run_command("ip link set dev probe mtu 1400");
  drain_inputs();
  EXPECT_THAT(sink_.gaps[kIn], IsEmpty());
  const TimePoint loss_time = clock_.now();
  run_command("ip link set dev peer down && ip link set dev peer up");
  run_command("timeout 30 sh -c 'until ip link show dev probe | grep -q \"state UP\"; do :; done'");
  while (sink_.gaps[kIn].empty() && clock_.now() < loss_time + 30s) drain_inputs();
  ASSERT_FALSE(sink_.gaps[kIn].empty());
  EXPECT_LT(sink_.gaps[kIn][0].start, loss_time);
  wait_for_coverage();
}

TEST_F(AfPacketInputTest, ChangesOfOtherInterfacesAreNoCarrierLoss) {
  open_inputs({});
  run_command("ip link add name other type veth && ip link set dev other up");
  run_command("seq -f 'link set dev other mtu %g' 1000 1499 | ip -batch -");
  drain_inputs();
  EXPECT_THAT(sink_.gaps[kIn], IsEmpty());
}

// A TUN device stands for each type of interface, whose kernel module may be missing.
TEST_F(AfPacketInputTest, CapturesOnTunnelAndPppInterfaces) {
  run_command("ip link delete dev probe");
  for (const int hardware_type : {ARPHRD_IPGRE, ARPHRD_PPP, ARPHRD_SIT}) {
    const FileDescriptor tun(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    if (!tun) GTEST_SKIP() << "/dev/net/tun is missing";
    ifreq request{.ifr_ifrn = {"probe"}, .ifr_ifru = {.ifru_flags = IFF_TUN}};
    ASSERT_EQ(ioctl(tun.get(), TUNSETIFF, &request), 0);
    ASSERT_EQ(ioctl(tun.get(), TUNSETLINK, hardware_type), 0);
    run_command("ip link set dev probe up");
    open_inputs({});
    sink_.packets = {};
    const std::string packet = build_frame(make_syn(1), LinkType::kRawIp);
    ASSERT_TRUE(write_all(tun, encode_words({0x0800}) + packet, "tun"));
    ASSERT_TRUE(write_all(tun, encode_words({0x8847, 0x00002140}) + packet, "tun"));  // MPLS.
    drain_inputs();
    EXPECT_EQ(sink_.packets[kIn], std::vector(2, build_digest_input(make_syn(1))));
    EXPECT_THAT(sink_.gaps[kIn], IsEmpty());
    inputs_.clear();
  }
}

TEST_F(AfPacketInputTest, RecordsAPacketThatExtensionHeadersFill) {
  open_inputs({});
  const PacketSpec spec = make_syn(1, "2001:db8::1");
  constexpr size_t kOptionsSize = 1400;
  std::string frame = build_frame(spec);
  frame.replace(18, 4, encode_words({(kOptionsSize + 20) << 16 | 60 << 8 | 64}));
  frame.insert(54, encode_words({6 << 24 | (kOptionsSize / 8 - 1) << 16}) +
                       std::string(kOptionsSize - 4, '\0'));
  const FileDescriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = int(if_nametoindex("peer"))};
  ASSERT_EQ(sendto(sender.get(), frame.data(), frame.size(), 0,
                   reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
            frame.size());
  drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], ElementsAre(build_digest_input(spec)));
  EXPECT_THAT(sink_.gaps[kIn], IsEmpty());
}

TEST_F(AfPacketInputTest, NamesAMissingInterface) {
  const std::array<PacketSink*, 1> sinks = {&sink_};
  EXPECT_EQ(create_af_packet_inputs({{}, "eth9"}, clock_, sinks).error().message,
            "cannot query the interface eth9: No such device");
}

// Closing a packet socket blocks the event loop for an RCU grace period.
TEST_F(AfPacketInputTest, OpensNoPacketSocketForAnInterfaceThatIsDown) {
  run_command("ip link set dev probe down");
  std::jthread([] {
    // Without capabilities, this thread's attempt to open one would be another error.
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
    ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
    EXPECT_EQ(CaptureInterface::open("probe", false).error().message, "the interface is down");
  }).join();
}

TEST_F(AfPacketInputTest, IgnoresTheRecordOfAnOffloadThatTheKernelCannotDescribe) {
  const FileDescriptor tap(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  if (!tap) GTEST_SKIP() << "/dev/net/tun is not available";
  run_command("ip link delete dev probe");
  ifreq request{{"probe"}};
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  ASSERT_EQ(ioctl(tap.get(), TUNSETIFF, &request), 0);
  run_command("ip link set dev probe up");
  open_inputs({});
  const auto receive_packet = [&](std::array<uint8_t, 10> virtio_header, const PacketSpec& spec) {
    ASSERT_TRUE(
        write_all(tap, std::string(to_string_view(virtio_header)) + build_frame(spec), "tap"));
    drain_inputs();
  };
  for (int index = 0; index < 8; ++index) receive_packet({}, make_syn(index));  // Uses every block.

  PacketSpec spec = make_syn(0);
  apply_vector(wire::VECTOR_UDP, spec);
  spec.payload_size = 300;
  receive_packet({1, 3, 42, 0, 104, 0, 34, 0, 6, 0}, spec);  // UDP fragmentation offload.
  receive_packet({}, make_syn(8));
  EXPECT_EQ(sink_.packets[kIn].size(), 9);
  EXPECT_FALSE(sink_.gaps[kIn].empty());
}

}  // namespace
}  // namespace bifrost
