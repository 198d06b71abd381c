#include "capture/xdp_input.h"

#include <bpf/libbpf.h>
#include <gmock/gmock.h>

#include <future>
#include <random>
#include <set>
#include <thread>

#include "tests/support/counter_watcher.h"
#include "tests/support/network_namespace.h"
#include "tests/unit/capture/live_input_fixture.h"
#include "xdp/xdp_dispatcher.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string decode_hex_bytes(std::string_view digits) {
  std::string bytes;
  for (size_t index = 0; index < digits.size(); index += 2)
    bytes += char(std::stoi(std::string(digits.substr(index, 2)), nullptr, 16));
  return bytes;
}

// IP packets whose digests need different numbers of bytes.
std::vector<std::string> build_varied_packets() {
  std::vector<std::string> packets;
  for (const char* destination : {"198.18.0.1", "2001:db8::1"}) {
    for (const uint8_t protocol : {kProtocolTcp, kProtocolUdp, uint8_t{47}}) {
      for (const uint16_t payload_size : {0, 7, 40, 1200}) {
        PacketSpec spec = make_syn(packets.size(), destination);
        spec.protocol = protocol;
        spec.payload_size = payload_size;
        spec.payload_prefix = 0x0123456789abcdef;
        spec.ttl = packets.size();
        packets.push_back(build_frame(spec, LinkType::kRawIp));
      }
    }
    const std::string quote = build_frame(make_syn(1, destination), LinkType::kRawIp);
    PacketSpec error = make_syn(2, destination);
    error.protocol = error.destination.is_ipv6 ? kProtocolIcmpv6 : kProtocolIcmp;
    error.icmp_type_and_code = 3 << 8;
    error.payload_size = quote.size();
    std::string packet = build_frame(error, LinkType::kRawIp);
    packets.push_back(packet.replace(packet.size() - quote.size(), quote.size(), quote));
  }
  std::string with_options = build_frame(make_syn(3), LinkType::kRawIp).insert(20, 40, '\1');
  with_options.replace(0, 4, encode_words({0x4f000000 + with_options.size()}))
      .replace(10, 2, 2, '\0');
  const ByteSpan header = to_byte_span(with_options).first(60);
  size_t sum = 0;  // Behind MPLS, options need a valid checksum.
  for (size_t offset = 0; offset < header.size(); offset += 2) sum += load_big_u16(&header[offset]);
  packets.push_back(with_options.replace(10, 2, encode_words({0xffff - sum % 0xffff}).substr(2)));
  constexpr size_t kOptionsSize = 1200;
  std::string extended = build_frame(make_syn(4, "2001:db8::1"), LinkType::kRawIp);
  extended.replace(4, 4, encode_words({(kOptionsSize + 20) << 16 | 60 << 8 | 64}));
  packets.push_back(extended.insert(40, encode_words({6 << 24 | (kOptionsSize / 8 - 1) << 16}) +
                                            std::string(kOptionsSize - 4, '\0')));
  return packets;
}

// Each packet behind each stack of link headers.
std::vector<std::string> build_varied_frames() {
  const std::string addresses = decode_hex_bytes("020000000009020000000001");
  std::vector<std::string> frames;
  for (const std::string& packet : build_varied_packets()) {
    const bool is_ipv6 = packet[0] >> 4 == 6;
    const std::string type = is_ipv6 ? "86dd" : "0800";
    const std::string inner = "020000000003020000000004" + type;
    for (const std::string& headers : {
             type, "8100000a" + type, "88a8000b8100000a" + type, "88a8000c88a8000b8100000a" + type,
             std::string("88470001004000020140"),                            // MPLS.
             std::string("8864110000010000") + (is_ipv6 ? "0057" : "0021"),  // PPPoE.
             "05dcaaaa03000000" + type,                                      // LLC/SNAP.
             "893f000000000000" + type,                                      // 802.1BR.
             "892600000000" + type,                                          // VN-Tag.
             "8909010100010005" + type,                                      // SGT.
             "89030000" + inner,                                             // FabricPath.
             "88e700000001" + inner,                                         // PBB.
             "894f0002020300000101" + inner,                                 // NSH.
         }) {
      frames.emplace_back(addresses).append(decode_hex_bytes(headers)).append(packet);
    }
  }
  return frames;
}

class XdpInputTest : public LiveInputTest {
 protected:
  void SetUp() override {
    LiveInputTest::SetUp();
    if (IsSkipped()) return;
    Result<BpfFileSystem> file_system = BpfFileSystem::create();
    if (!file_system) GTEST_SKIP() << file_system.error().message;
    file_system_ = std::move(*file_system);
  }

  Result<std::vector<std::unique_ptr<CaptureInput>>> create_inputs(const FrameOptions& frames,
                                                                   size_t input_count = 1) {
    const std::vector<PacketSink*> sinks(input_count, &sink_);
    return create_xdp_inputs(
        {{frames, "probe", 1 << 20}, file_system_->get_path(), discards_frames_}, clock_, sinks);
  }

  void open_inputs(const FrameOptions& frames = {}, size_t input_count = 1) {
    auto inputs = create_inputs(frames, input_count);
    ASSERT_TRUE(inputs) << inputs.error().message;
    inputs_ = std::move(*inputs);
    wait_for_coverage();
  }

  // Returns the number of packets that were recorded.
  size_t expect_same_records_as_whole_frames(const FrameOptions& options,
                                             const std::vector<std::string>& frames) {
    RecordingSink expected;
    FrameDispatcher dispatcher("expected", options, expected);
    sink_ = {};
    const FileDescriptor sender = open_packet_socket("peer").value();
    EXPECT_TRUE(bind_packet_socket(sender, int(if_nametoindex("peer")), 0, "peer"));
    for (const std::string& frame : frames) {
      EXPECT_TRUE(write_all(sender, frame, "peer"));
      inputs_.front()->drain();  // The sender may move to the ring of another CPU.
      const ByteSpan bytes = to_byte_span(frame);
      dispatcher.dispatch_frames({&bytes, 1}, LinkType::kEthernet);
      dispatcher.flush({}, {});
    }
    EXPECT_EQ(sink_.packets, expected.packets);
    EXPECT_EQ(sink_.ttls_and_quotes, expected.ttls_and_quotes);
    EXPECT_EQ(sink_.uncertain_inputs, expected.uncertain_inputs);
    EXPECT_EQ(sink_.gaps[kIn].size(), expected.gaps[kIn].size());
    return expected.packets[kIn].size();
  }

  // Attaches a program that drops every frame. With `is_pinned`, it counts as an enforcer's.
  void attach_dropping_program(bool is_pinned) {
    const std::array<bpf_insn, 2> instructions = {
        {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = XDP_DROP}, {.code = BPF_JMP | BPF_EXIT}}};
    BpfOptions<bpf_prog_load_opts> options;
    options.expected_attach_type = BPF_XDP;
    options.prog_flags = BPF_F_XDP_HAS_FRAGS;
    const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, "drop", "MIT",
                                               instructions.data(), instructions.size(), &options));
    const uint32_t id = query_bpf_object<bpf_prog_info>(program.get()).value().id;
    if (is_pinned) {
      ASSERT_TRUE(replace_pin(program.get(), get_program_path(file_system_->get_path(), id)));
    }
    ASSERT_TRUE(
        replace_xdp_program(int(if_nametoindex("probe")), FileDescriptor(), program.get(), ""));
  }

  static bool does_frame_reach_the_stack() {
    const FileDescriptor receiver = open_packet_socket("probe").value();
    EXPECT_TRUE(bind_packet_socket(receiver, int(if_nametoindex("probe")), ETH_P_ALL, "probe"));
    send_packets("peer", make_syn(1));
    pollfd descriptor{.fd = receiver.get(), .events = POLLIN};
    return poll(&descriptor, 1, 100) == 1;
  }

  std::optional<BpfFileSystem> file_system_;
  bool discards_frames_ = false;
};

TEST_F(XdpInputTest, RecordsEveryEncapsulationAsItsWholeFrame) {
  open_inputs();
  const std::vector<std::string> frames = build_varied_frames();
  EXPECT_GE(expect_same_records_as_whole_frames({}, frames), frames.size());
  EXPECT_THAT(sink_.gaps[kIn], IsEmpty());
}

TEST_F(XdpInputTest, RecordsDamagedFramesAsTheirWholeFrames) {
  open_inputs();
  const std::vector<std::string> originals = build_varied_frames();
  std::vector<std::string> frames;
  std::mt19937 random(1);
  for (int count = 0; count < 5000; ++count) {
    std::string& frame = frames.emplace_back(originals[random() % originals.size()]);
    frame[12 + random() % std::min<size_t>(32, frame.size() - 12)] =
        char(random() % 2 == 0 ? random() : random() % 64);
    if (random() % 4 == 0) frame.resize(std::min<size_t>(frame.size(), 34 + random() % 100));
  }
  EXPECT_GT(expect_same_records_as_whole_frames({}, frames), frames.size() / 2);
}

TEST_F(XdpInputTest, RecordsTheFramesInsideATunnel) {
  const FrameOptions options{.tunnel = TunnelOptions{TunnelType::kVxlan}};
  open_inputs(options);
  std::vector<std::string> frames;
  for (const std::string& inner : build_varied_frames()) {
    PacketSpec outer = make_syn(0);
    outer.protocol = kProtocolUdp;
    outer.destination_port = options.tunnel->vxlan_port;
    outer.payload_size = 8 + inner.size();
    outer.payload_prefix = uint64_t{0x08} << 56;
    std::string frame = build_frame(outer);
    frames.push_back(frame.replace(frame.size() - inner.size(), inner.size(), inner));
  }
  EXPECT_GE(expect_same_records_as_whole_frames(options, frames), frames.size());
}

TEST_F(XdpInputTest, RouterRecordsEachDirectionOnce) {
  open_inputs({DirectionRule::kHost}, 2);
  send_packets("peer", make_syn(1));
  send_packets("probe", make_syn(2));
  drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], ElementsAre(build_digest_input(make_syn(1))));
  EXPECT_THAT(sink_.packets[kOut], ElementsAre(build_digest_input(make_syn(2))));
  EXPECT_THAT(sink_.gaps, ElementsAre(IsEmpty(), IsEmpty()));
}

TEST_F(XdpInputTest, ReportsAFullRingAsAGapAndThenReusesIt) {
  const CounterWatcher kernel_drops("probe_kernel_drops_total");
  open_inputs();
  constexpr size_t kPacketCount = 40'000;
  for (int round = 0; round < 2; ++round) {
    sink_ = {};
    std::jthread([] {
      cpu_set_t cpus{};
      CPU_SET(sched_getcpu(), &cpus);
      sched_setaffinity(0, sizeof(cpus), &cpus);
      send_packets("peer", make_syn(0), kPacketCount);
    }).join();
    drain_inputs();
    const double lost_count = double(kPacketCount - sink_.packets[kIn].size());
    ASSERT_EQ(sink_.gaps[kIn].size(), 1);
    EXPECT_EQ(sink_.gaps[kIn][0].reason, wire::GAP_REASON_CAPTURE_DROPS);
    EXPECT_DOUBLE_EQ(sink_.gaps[kIn][0].lost_fraction, lost_count / kPacketCount);
    EXPECT_NEAR(sink_.lost_counts[kIn], lost_count, 1);
    EXPECT_EQ(sink_.packets[kIn].back(),
              build_digest_input(make_syn(sink_.packets[kIn].size() - 1)));
  }
  EXPECT_GT(kernel_drops.get_increase(), 0);
}

TEST_F(XdpInputTest, CpusShareThePoolOfBlocksWithoutLosingOrRepeatingAFrame) {
  open_inputs();
  // A veth of one queue would receive on one CPU at a time.
  const FileDescriptor program(
      bpf_prog_get_fd_by_id(query_xdp_program(int(if_nametoindex("probe")))));
  constexpr size_t kSenderCount = 4;
  constexpr size_t kRoundSize = 1000;  // A round fits in the pool, and all rounds exceed it.
  constexpr size_t kRoundCount = 12;
  for (size_t round = 0; round < kRoundCount; ++round) {
    std::vector<std::future<void>> senders;
    for (size_t index = round * kSenderCount; senders.size() < kSenderCount; ++index) {
      senders.push_back(std::async(std::launch::async, [&, index] {
        for (size_t number = index * kRoundSize; number < (index + 1) * kRoundSize; ++number) {
          const std::string frame = build_frame(make_syn(number));
          BpfOptions<bpf_test_run_opts> options;
          options.data_in = frame.data();
          options.data_size_in = frame.size();
          ASSERT_EQ(bpf_prog_test_run_opts(program.get(), &options), 0);
        }
      }));
    }
    for (const auto& sender : senders) {
      while (sender.wait_for(0s) != std::future_status::ready) drain_inputs();
    }
    drain_inputs();
  }
  const std::set<DigestInput> distinct(sink_.packets[kIn].begin(), sink_.packets[kIn].end());
  EXPECT_EQ(distinct.size(), sink_.packets[kIn].size());
  EXPECT_EQ(distinct.size(), kRoundCount * kSenderCount * kRoundSize);
}

// A full veth ring cannot be forced. A frame above the receiver's MTU has the same counter.
TEST_F(XdpInputTest, ReportsFramesThatTheInterfaceDroppedAsAGap) {
  const CounterWatcher interface_drops("probe_interface_drops_total");
  run_command("ip link set probe mtu 500");
  open_inputs();
  const TimePoint start = clock_.now();
  PacketSpec large_syn = make_syn(1);
  large_syn.payload_size = 1000;
  const std::string frame = build_frame(large_syn);
  const FileDescriptor sender = open_packet_socket("peer").value();
  ASSERT_TRUE(bind_packet_socket(sender, int(if_nametoindex("peer")), 0, "peer"));
  send(sender.get(), frame.data(), frame.size(), 0);
  const TimePoint end = clock_.now();
  while (sink_.gaps[kIn].empty() && clock_.now() < end + 10s) drain_inputs();
  EXPECT_THAT(sink_.packets[kIn], IsEmpty());
  ASSERT_EQ(sink_.gaps[kIn].size(), 1);
  EXPECT_EQ(sink_.gaps[kIn][0].reason, wire::GAP_REASON_CAPTURE_DROPS);
  EXPECT_LE(sink_.gaps[kIn][0].start, end);
  EXPECT_GE(sink_.gaps[kIn][0].end, start);
  EXPECT_EQ(sink_.gaps[kIn][0].lost_fraction, 1);
  EXPECT_EQ(interface_drops.get_increase(), 1);
}

TEST_F(XdpInputTest, ReportsAGapWhileItsProgramIsDetachedAndThenResumes) {
  open_inputs({}, 2);
  const auto expect_gap_and_recovery = [this](const std::function<void()>& interrupt) {
    sink_ = {};
    interrupt();
    drain_inputs();
    EXPECT_EQ(sink_.gaps[kIn].at(0).reason, wire::GAP_REASON_INPUT_DISCONNECTED);
    wait_for_coverage();
    send_packets("peer", make_syn(1));
    drain_inputs();
    EXPECT_THAT(sink_.packets[kIn], ElementsAre(build_digest_input(make_syn(1))));
    EXPECT_EQ(list_stages_paths(file_system_->get_path()).size(), 1);
  };
  expect_gap_and_recovery([] { run_command("ip link set dev probe xdp off"); });
  expect_gap_and_recovery([] {
    run_command("ip link delete dev probe");
    create_link();
  });
}

TEST_F(XdpInputTest, SeesWhatTheLimiterDropsAndLeavesItRunning) {
  attach_dropping_program(true);
  for (int count = 0; count < 2; ++count) {
    open_inputs();
    sink_ = {};
    EXPECT_FALSE(does_frame_reach_the_stack());
    drain_inputs();
    EXPECT_EQ(sink_.packets[kIn].size(), 1);
    inputs_.clear();
    EXPECT_FALSE(does_frame_reach_the_stack());
  }
}

TEST_F(XdpInputTest, DiscardsFramesOnlyOnRequestAndWhileItRuns) {
  open_inputs();
  EXPECT_TRUE(does_frame_reach_the_stack());
  inputs_.clear();
  discards_frames_ = true;
  open_inputs();
  EXPECT_FALSE(does_frame_reach_the_stack());
  inputs_.clear();
  const TimePoint deadline = clock_.now() + 30s;  // A work queue empties the array.
  while (!does_frame_reach_the_stack()) ASSERT_LT(clock_.now(), deadline);
}

TEST_F(XdpInputTest, RefusesAnInterfaceThatItCannotCaptureCompletely) {
  const FrameOptions by_vlan{DirectionRule::kVlan, {}, {{{10}, {20}}}};
  EXPECT_THAT(create_inputs(by_vlan).error().message, HasSubstr("ethtool -K probe rxvlan off"));
  attach_dropping_program(false);
  EXPECT_THAT(create_inputs({}).error().message, HasSubstr("another application's XDP program"));
  run_command("ip link set dev probe xdp off && ethtool -K probe rxvlan off > /dev/null");
  open_inputs(by_vlan);
  EXPECT_THAT(create_inputs({}).error().message, HasSubstr("another xdp input"));
}

}  // namespace
}  // namespace bifrost
