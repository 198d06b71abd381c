#include "capture/frame_dispatcher.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "capture/offload.h"
#include "common/protocol_limits.h"
#include "common/recent_warnings.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/capture/capture_builders.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kTunnelId = 77;

struct TunnelCase {
  TunnelType type;
  std::string header;
  LinkType inner_link_type = LinkType::kEthernet;
  bool has_id = true;
};

std::vector<TunnelCase> list_tunnel_cases() {
  using enum TunnelType;
  return {
      {kErspan, encode_words({0x000088be}), LinkType::kEthernet, false},
      {kErspan, encode_words({0x100088be, 1, 0x10000000 | kTunnelId, 0})},
      {kErspan, encode_words({0x100022eb, 1, 0x20000000 | kTunnelId, 0, 0})},
      {kErspan, encode_words({0x000022eb, 0x20000000 | kTunnelId, 0, 1, 0, 0})},
      {kErspan, encode_words({0x000022eb, 0x20000000 | kTunnelId, 0, 2 << 10}), LinkType::kRawIp},
      {kGre, encode_words({0x00000800}), LinkType::kRawIp, false},
      {kGre, encode_words({0xb0006558, 0, kTunnelId, 1})},
      {kVxlan, encode_words({4789, 0, 0x08000000, kTunnelId << 8})},
  };
}

std::string encapsulate_packet(const TunnelCase& tunnel, const PacketSpec& spec, bool is_ipv6) {
  const std::string payload = tunnel.header + build_frame(spec, tunnel.inner_link_type);
  const size_t protocol = tunnel.type == TunnelType::kVxlan ? 17 : 47;
  const std::string headers =
      is_ipv6 ? encode_words({0x86dd, 6U << 28, payload.size() << 16 | protocol << 8}) +
                    std::string(32, '\1')
              : encode_words({0x0800, 0x45000014 + payload.size(), 0, protocol << 16, 1, 2});
  return std::string(10, '\0') + headers + payload;
}

RecordingSink dispatch_all(const FrameOptions& options, const std::vector<std::string>& frames,
                           std::optional<LinkType> link_type = LinkType::kEthernet) {
  RecordingSink sink;
  FrameDispatcher dispatcher("test", options, sink);
  std::vector<ByteSpan> spans(frames.size());
  std::ranges::transform(frames, spans.begin(), to_byte_span);
  dispatcher.dispatch_frames(spans, link_type);
  dispatcher.flush(TimePoint(1s), TimePoint(2s));
  return sink;
}

TEST(FrameDispatcher, DecapsulatesOnlyTheConfiguredTunnel) {
  for (const TunnelCase& tunnel : list_tunnel_cases()) {
    EXPECT_TRUE(rc::check([&](uint32_t sequence, bool is_ipv6) {
      const std::string frame = encapsulate_packet(tunnel, make_syn(sequence), is_ipv6);
      const auto count_inner = [&](std::optional<TunnelOptions> options, size_t size = SIZE_MAX) {
        return std::ranges::count(
            dispatch_all({.tunnel = options}, {frame.substr(0, size)}).packets[wire::DIRECTION_IN],
            build_digest_input(make_syn(sequence)));
      };
      RC_ASSERT(count_inner(TunnelOptions{tunnel.type}) == 1);
      RC_ASSERT(count_inner(TunnelOptions{tunnel.type, kTunnelId}) == int{tunnel.has_id});
      RC_ASSERT(count_inner(TunnelOptions{tunnel.type, kTunnelId + 1}) == 0);
      RC_ASSERT(count_inner(TunnelOptions{TunnelType((int(tunnel.type) + 1) % 3)}) == 0);
      RC_ASSERT(count_inner(std::nullopt) == 0);
      const size_t truncated_size = *rc::gen::inRange<size_t>(0, frame.size() - 4);
      RC_ASSERT(count_inner(TunnelOptions{tunnel.type}, truncated_size) == 0);
    }));
  }
}

TEST(FrameDispatcher, TunnelIgnoresUnlistedSenders) {
  constexpr size_t kOuterSourceOffset = 26;
  const std::string mirrored = encapsulate_packet(list_tunnel_cases()[0], make_syn(1), false);
  std::string foreign = encapsulate_packet(list_tunnel_cases()[0], make_syn(2), false);
  foreign.replace(kOuterSourceOffset, 4, encode_words({0xC0000201}));
  const auto sender = parse_packet(to_byte_span(mirrored), LinkType::kEthernet)->input.get_source();
  const RecordingSink sink =
      dispatch_all({.tunnel = TunnelOptions{}, .tunnel_senders = {make_prefix(sender, 32)}},
                   {mirrored, foreign, foreign, foreign.substr(0, 60)});
  EXPECT_THAT(sink.packets[wire::DIRECTION_IN], ElementsAre(build_digest_input(make_syn(1))));
  EXPECT_THAT(sink.gaps[wire::DIRECTION_IN], IsEmpty());
  EXPECT_THAT(list_recent_warnings(),
              testing::Contains(testing::HasSubstr("192.0.2.1, which is not in tunnel_senders")));
}

TEST(FrameDispatcher, KeepsManyFramesOfMixedLinkTypesAndOuterHeadersInOrder) {
  const std::vector<TunnelCase> tunnels = list_tunnel_cases();
  std::vector<std::string> frames;
  std::vector<DigestInput> expected;
  for (uint32_t index = 0; index < 2000; ++index) {
    const TunnelCase& tunnel = tunnels[index % 700 < 3 ? 4 : 0];
    frames.push_back(encapsulate_packet(tunnel, make_syn(index), index % 7 == 0));
    expected.push_back(build_digest_input(make_syn(index)));
  }
  const RecordingSink sink = dispatch_all({.tunnel = TunnelOptions{TunnelType::kErspan}}, frames);
  EXPECT_EQ(sink.packets[wire::DIRECTION_IN], expected);
}

TEST(FrameDispatcher, TakesTheDirectionFromMacAddresses) {
  const MacAddress router = parse_mac_address(" 0200.5E10.0001").value();
  EXPECT_EQ(parse_mac_address("02:00:5e:10:00:01"), router);
  EXPECT_FALSE(parse_mac_address("02:00:5e:10:00:0g"));
  const RecordingSink sink = dispatch_all(
      {DirectionRule::kMac, {router}},
      {build_frame(make_syn(1)).replace(0, 6, to_string_view(router)),
       build_frame(make_syn(2)).replace(6, 6, to_string_view(router)), build_frame(make_syn(3))});
  EXPECT_THAT(sink.packets[wire::DIRECTION_IN], ElementsAre(build_digest_input(make_syn(1))));
  EXPECT_THAT(sink.packets[wire::DIRECTION_OUT], ElementsAre(build_digest_input(make_syn(2))));
}

TEST(FrameDispatcher, TakesTheDirectionFromTheVlan) {
  const CounterWatcher undirected_frames("probe_undirected_frames_total");
  std::vector<std::string> frames = {build_frame(make_syn(0))};
  for (const uint16_t vlan_id : {10, 20, 30}) {
    PacketSpec spec = make_syn(vlan_id);
    spec.vlan_id = vlan_id;
    frames.push_back(build_frame(spec));
  }
  const RecordingSink sink = dispatch_all({DirectionRule::kVlan, {}, {{{10}, {20}}}}, frames);
  EXPECT_THAT(sink.packets[wire::DIRECTION_IN], ElementsAre(build_digest_input(make_syn(10))));
  EXPECT_THAT(sink.packets[wire::DIRECTION_OUT], ElementsAre(build_digest_input(make_syn(20))));
  EXPECT_EQ(undirected_frames.get_increase(), 2);
}

TEST(FrameDispatcher, ReportsTruncatedAndOversizedPacketsAsAGap) {
  PacketSpec oversized = make_syn(1);
  oversized.payload_size = 1461;
  PacketSpec full_size = make_syn(2);
  full_size.payload_size = 1460;
  const std::string frame = build_frame(make_syn(3));
  const std::string non_ip_frame = std::string(frame).replace(12, 2, "\x08\x06");  // ARP
  const RecordingSink sink = dispatch_all({}, {build_frame(oversized), build_frame(full_size),
                                               frame, frame.substr(0, 40), non_ip_frame});
  EXPECT_EQ(sink.packets[wire::DIRECTION_IN].size(), 3);
  EXPECT_THAT(
      sink.gaps[wire::DIRECTION_IN],
      ElementsAre(CoverageGap{wire::GAP_REASON_CAPTURE_DROPS, TimePoint(1s), TimePoint(2s), 0.5}));
  EXPECT_THAT(sink.gaps[wire::DIRECTION_OUT], IsEmpty());
}

TEST(FrameDispatcher, ReportsAnUnsupportedLinkTypeAsAGap) {
  EXPECT_EQ(dispatch_all({}, {"frame"}, std::nullopt).gaps[wire::DIRECTION_IN].at(0).lost_fraction,
            1);
}

TEST(FrameDispatcher, ReportsAMacsecFrameAsAGap) {
  const std::string frame = std::string(12, '\2') + "\x88\xe5" + std::string(60, '\7');
  EXPECT_EQ(dispatch_all({}, {frame}).gaps[wire::DIRECTION_IN].size(), 1);
}

// Dispatches frames in consecutive intervals, starting at 0 s.
class IntervalDispatcher {
 public:
  IntervalDispatcher(const FrameOptions& options, LinkType link_type)
      : dispatcher_("test", options, sink_), link_type_(link_type) {}

  std::vector<CoverageGap> dispatch_interval(const std::vector<std::string>& frames,
                                             Duration duration = 1s) {
    for (const std::string& frame : frames) {
      dispatcher_.dispatch_frames(std::array{to_byte_span(frame)}, link_type_);
    }
    dispatcher_.flush(now_, now_ + duration);
    now_ += duration;
    return std::exchange(sink_.gaps[wire::DIRECTION_IN], {});
  }

  const RecordingSink& get_sink() const { return sink_; }

 private:
  RecordingSink sink_;
  FrameDispatcher dispatcher_;
  LinkType link_type_;
  TimePoint now_;
};

TEST(FrameDispatcher, ReportsShortMergedPacketsWhileAnOffloadIsKnownToBeOn) {
  IntervalDispatcher dispatcher({}, LinkType::kRawIp);
  const std::vector frames = {build_offloaded_segment(200), build_offloaded_segment(0)};
  EXPECT_THAT(dispatcher.dispatch_interval(frames), IsEmpty());
  EXPECT_EQ(dispatcher.dispatch_interval({build_offloaded_segment(1500)}).size(), 1);
  EXPECT_THAT(
      dispatcher.dispatch_interval(frames),
      ElementsAre(CoverageGap{wire::GAP_REASON_CAPTURE_DROPS, TimePoint(2s), TimePoint(3s), 0.5}));
  EXPECT_THAT(dispatcher.dispatch_interval({}, 1h), IsEmpty());
  EXPECT_THAT(dispatcher.dispatch_interval(frames), IsEmpty());
}

// Returns `count` distinct segments with partial checksums.
std::vector<std::string> build_offloaded_segments(uint16_t first_size, int count, char ttl = 57) {
  std::vector<std::string> frames;
  frames.reserve(count);
  for (int index = 0; index < count; ++index) {
    frames.emplace_back(build_offloaded_segment(first_size + index))[8] = ttl;
  }
  return frames;
}

TEST(FrameDispatcher, ReportsShortMergedPacketsFromTheFirstOneWithoutAnOversizedPacket) {
  const CounterWatcher merged("probe_skipped_frames_total", {{"reason", "merged"}});
  IntervalDispatcher dispatcher({}, LinkType::kRawIp);
  dispatcher.dispatch_interval({});
  EXPECT_THAT(dispatcher.dispatch_interval(build_offloaded_segments(100, 6)), IsEmpty());
  dispatcher.dispatch_interval({});
  EXPECT_THAT(
      dispatcher.dispatch_interval(build_offloaded_segments(200, 1)),
      ElementsAre(CoverageGap{wire::GAP_REASON_CAPTURE_DROPS, TimePoint(1s), TimePoint(4s), 1}));
  EXPECT_EQ(dispatcher.dispatch_interval(build_offloaded_segments(300, 1)).size(), 1);
  EXPECT_EQ(merged.get_increase(), 8);
  dispatcher.dispatch_interval({}, 10s);
  EXPECT_THAT(dispatcher.dispatch_interval(build_offloaded_segments(400, 1)), IsEmpty());
}

TEST(FrameDispatcher, IgnoresPartialChecksumsOfLocalRepeatedAndIsolatedPackets) {
  IntervalDispatcher dispatcher({}, LinkType::kRawIp);
  EXPECT_THAT(dispatcher.dispatch_interval(build_offloaded_segments(100, 50, 64)), IsEmpty());
  EXPECT_THAT(dispatcher.dispatch_interval(std::vector(50, build_offloaded_segments(100, 1)[0])),
              IsEmpty());
  std::vector frames(500, build_frame(make_syn(1), LinkType::kRawIp));
  for (const std::string& frame : build_offloaded_segments(200, 50)) {
    frames.back() = frame;
    EXPECT_THAT(dispatcher.dispatch_interval(frames), IsEmpty());
  }
}

// A stream does not say whether the capturing host or the sender left a checksum partial.
TEST(FrameDispatcher, ForgedPartialChecksumsCauseNoGapIfOffloadsAreOff) {
  const std::vector<std::string> frames = build_offloaded_segments(100, 7);
  EXPECT_THAT(IntervalDispatcher({.offloads = OffloadState::kOff}, LinkType::kRawIp)
                  .dispatch_interval(frames),
              IsEmpty());
  EXPECT_EQ(IntervalDispatcher({}, LinkType::kRawIp).dispatch_interval(frames).size(), 1);
}

TEST(FrameDispatcher, OneShortMergedPacketIsAGapIfOffloadsAreOn) {
  IntervalDispatcher dispatcher({.offloads = OffloadState::kOn}, LinkType::kRawIp);
  EXPECT_EQ(dispatcher.dispatch_interval(build_offloaded_segments(100, 1)).size(), 1);
  EXPECT_THAT(dispatcher.dispatch_interval({build_frame(make_syn(1), LinkType::kRawIp)}, 2h),
              IsEmpty());
  EXPECT_EQ(dispatcher.dispatch_interval(build_offloaded_segments(100, 1)).size(), 1);
}

TEST(FrameDispatcher, MplsPayloadThatResemblesIpIsAGapOnALinkWithPseudowires) {
  const std::string plain = build_frame(make_syn(1));
  // The inner destination MAC address starts with 0x60.
  const std::string pseudowire = plain.substr(0, 10) + encode_words({0x8847, 0x00002140}) + '\x60' +
                                 plain.substr(1) + std::string(40, '\0');
  EXPECT_THAT(IntervalDispatcher({}, LinkType::kEthernet).dispatch_interval({pseudowire}),
              IsEmpty());
  IntervalDispatcher dispatcher({.has_pseudowires = true}, LinkType::kEthernet);
  EXPECT_THAT(dispatcher.dispatch_interval({plain}), IsEmpty());
  EXPECT_EQ(dispatcher.dispatch_interval({pseudowire}).size(), 1);
}

TEST(FrameDispatcher, RareShortMergedPacketMakesItsFlowUncertainByDefault) {
  const std::string header = build_frame(make_syn(1)).substr(0, 12);
  for (const std::string& tags : {std::string(), encode_words({0x81000005})}) {
    std::vector frames(100'000, build_frame(make_syn(1)));
    frames.back() = header + tags + std::string("\x08\x00", 2) + build_offloaded_segment(200);
    const RecordingSink sink = dispatch_all({}, frames);
    EXPECT_THAT(sink.uncertain_inputs, ElementsAre(sink.packets[0].back()));
    EXPECT_THAT(sink.gaps[0], IsEmpty());
  }
}

TEST(FrameDispatcher, QuickChecksumTestAgreesWithTheFullOne) {
  for (const char* destination : {"198.18.0.1", "2001:db8:ffff::1"}) {
    for (const uint8_t protocol : {kProtocolTcp, kProtocolUdp}) {
      PacketSpec spec = make_syn(1, destination);
      spec.protocol = protocol;
      spec.payload_size = 100;
      std::string frame = build_frame(spec);
      const size_t offset = frame.size() - 100 - (protocol == kProtocolTcp ? 4 : 2);
      size_t partial_count = 0;
      for (size_t checksum = 1; checksum <= UINT16_MAX; ++checksum) {
        frame.replace(offset, 2, encode_words({checksum << 16}), 0, 2);
        const bool is_partial =
            may_differ_from_wire(*parse_packet(to_byte_span(frame), LinkType::kEthernet));
        ASSERT_NE(has_final_checksum(to_byte_span(frame), LinkType::kEthernet), is_partial);
        ASSERT_EQ(has_plain_final_checksum(to_byte_span(frame)),
                  !is_partial && !spec.destination.is_ipv6);
        partial_count += is_partial;
      }
      EXPECT_EQ(partial_count, 1);
    }
  }
}

std::string add_mpls_header(const std::string& payload) {
  return std::string(10, '\0') + encode_words({0x8847, 0x00002140}) + payload;
}

TEST(FrameDispatcher, RecordsThePacketOfAPseudowireThatResemblesIpByDefault) {
  for (const char* destination : {"198.18.0.1", "2001:db8::1"}) {
    const PacketSpec spec = make_syn(1, destination);
    for (int first_byte = 0; first_byte < 256; ++first_byte) {
      const std::string inner = char(first_byte) + build_frame(spec).substr(1);
      const RecordingSink sink = dispatch_all({}, {add_mpls_header(inner)});
      EXPECT_TRUE(std::ranges::count(sink.packets[0], build_digest_input(spec)) == 1 ||
                  sink.gaps[0].size() == 1)
          << first_byte;
    }
  }
}

TEST(FrameDispatcher, UnreadablePseudowireThatResemblesIpv4IsAGap) {
  std::string macsec = build_frame(make_syn(1));
  macsec.replace(0, 4, encode_words({0x45000028})).replace(12, 2, "\x88\xe5");
  EXPECT_EQ(dispatch_all({}, {add_mpls_header(macsec)}).gaps[0].size(), 1);
}

TEST(FrameDispatcher, KnownIssueEncryptedPseudowireThatResemblesIpv6IsNoGap) {
  std::string macsec = build_frame(make_syn(1, "2001:db8::1"), LinkType::kRawIp);
  macsec.replace(12, 2, "\x88\xe5");
  EXPECT_THAT(dispatch_all({}, {add_mpls_header(macsec)}).gaps[0], IsEmpty());
  EXPECT_EQ(dispatch_all({.has_pseudowires = true}, {add_mpls_header(macsec)}).gaps[0].size(), 1);
}

TEST(FrameDispatcher, IpOverMplsIsNoGapForAnySourceNetwork) {
  std::vector<std::string> frames;
  for (const char* destination : {"198.18.0.1", "2001:db8::1"}) {
    PacketSpec spec = make_syn(1, destination);
    for (uint32_t number = 0; number <= UINT16_MAX; ++number) {
      // These bytes are where a pseudowire has its EtherType.
      store_big_u16(&spec.source.bytes[spec.source.is_ipv6 ? 4 : 0], number);
      frames.push_back(add_mpls_header(build_frame(spec, LinkType::kRawIp)));
    }
  }
  const RecordingSink sink = dispatch_all({}, frames);
  EXPECT_THAT(sink.gaps[0], IsEmpty());
  EXPECT_EQ(sink.packets[0].size(), frames.size());
}

TEST(FrameDispatcher, IgnoresPartialChecksumsIfOffloadDetectionIsOff) {
  IntervalDispatcher dispatcher({.offloads = OffloadState::kOff}, LinkType::kRawIp);
  EXPECT_THAT(dispatcher.dispatch_interval(build_offloaded_segments(100, 50)), IsEmpty());
}

std::vector<std::string> build_erspan_frames(const std::vector<uint32_t>& sequence_numbers,
                                             size_t session_id = kTunnelId) {
  std::vector<std::string> frames;
  for (const uint32_t number : sequence_numbers) {
    const std::string header = encode_words({0x100088be, number, 0x10000000 | session_id, 0});
    frames.push_back(encapsulate_packet({TunnelType::kErspan, header}, make_syn(number), false));
  }
  return frames;
}

TEST(FrameDispatcher, ReportsMissingTunnelSequenceNumbersAsAGap) {
  const CounterWatcher upstream_drops("probe_upstream_drops_total");
  IntervalDispatcher dispatcher({.tunnel = TunnelOptions{}}, LinkType::kEthernet);
  dispatcher.dispatch_interval(build_erspan_frames({UINT32_MAX - 1}), 10s);
  EXPECT_THAT(dispatcher.dispatch_interval(build_erspan_frames({2}, kTunnelId + 1)),
              ElementsAre(CoverageGap{wire::GAP_REASON_CAPTURE_DROPS,
                                      TimePoint(11s) - kBucketLifetime, TimePoint(11s), 1}));
  EXPECT_THAT(dispatcher.dispatch_interval(build_erspan_frames({UINT32_MAX, 0, 0, 1})), IsEmpty());
  EXPECT_THAT(dispatcher.dispatch_interval(build_erspan_frames({3, 4}, kTunnelId + 1)), IsEmpty());
  EXPECT_THAT(dispatcher.dispatch_interval(build_erspan_frames({5})),
              ElementsAre(CoverageGap{wire::GAP_REASON_CAPTURE_DROPS, TimePoint(10s),
                                      TimePoint(14s), 0.75}));
  EXPECT_EQ(upstream_drops.get_increase(), 3);
}

std::vector<uint32_t> list_numbers(uint32_t first, uint32_t count, uint32_t step = 1) {
  std::vector<uint32_t> numbers(count);
  for (uint32_t index = 0; index < count; ++index) numbers[index] = first + index * step;
  return numbers;
}

TEST(FrameDispatcher, AddsSustainedSequenceLossToTheRates) {
  for (const uint32_t step : {2, 10}) {
    IntervalDispatcher dispatcher({.tunnel = TunnelOptions{}}, LinkType::kEthernet);
    for (uint32_t first = 0; first < 10'000 * step; first += 100 * step) {
      dispatcher.dispatch_interval(build_erspan_frames(list_numbers(first, 100, step)), 10ms);
    }
    EXPECT_NEAR(dispatcher.get_sink().lost_counts[0], 10'000 * (step - 1), 10 * step);
  }
}

TEST(FrameDispatcher, DoesNotAddAJumpOrAnOutageToTheRates) {
  IntervalDispatcher dispatcher({.tunnel = TunnelOptions{}}, LinkType::kEthernet);
  dispatcher.dispatch_interval(build_erspan_frames(list_numbers(0, 100)), 10ms);
  dispatcher.dispatch_interval(build_erspan_frames(list_numbers(1000, 100)), 10ms);
  dispatcher.dispatch_interval(build_erspan_frames(list_numbers(1'000'000, 100)), 1s);
  dispatcher.dispatch_interval({}, 10ms);
  dispatcher.dispatch_interval(build_erspan_frames(list_numbers(1'001'000, 100)), 10ms);
  EXPECT_EQ(dispatcher.get_sink().lost_counts[0], 0);
}

// An input of three links. Identifier N selects link N - 1.
class SplitDispatcherTest : public testing::Test {
 protected:
  void open_input(const FrameOptions& options) {
    splitter_.set_routes({{1, {&links_[0]}}, {2, {&links_[1]}}, {3, {&links_[2]}}});
    dispatcher_.emplace("split", options, splitter_);
  }

  void dispatch_interval(const std::vector<std::string>& frames) {
    for (RecordingSink& link : links_) link = {};
    std::vector<ByteSpan> spans(frames.size());
    std::ranges::transform(frames, spans.begin(), to_byte_span);
    dispatcher_->dispatch_frames(spans, LinkType::kEthernet);
    dispatcher_->flush(now_, now_ + 10ms);
    now_ += 10ms;
  }

  static std::string build_tagged_frame(uint16_t vlan_id, uint32_t sequence = 0) {
    PacketSpec spec = make_syn(sequence);
    spec.vlan_id = vlan_id;
    return build_frame(spec);
  }

  std::array<RecordingSink, 3> links_;
  LinkSplitter splitter_;
  std::optional<FrameDispatcher> dispatcher_;
  TimePoint now_{100s};
};

TEST_F(SplitDispatcherTest, GivesEachLinkItsVlanAndReportsOtherVlans) {
  const CounterWatcher unmapped("probe_unmapped_frames_total");
  open_input({.split_rule = SplitRule::kVlan});
  std::vector<std::string> frames;
  std::array<std::vector<DigestInput>, 4> expected;
  for (uint32_t index = 0; index < 4000; ++index) {
    frames.push_back(build_tagged_frame(1 + index % 4, index));
    expected[index % 4].push_back(build_digest_input(make_syn(index)));
  }
  dispatch_interval(frames);
  for (size_t index = 0; index < links_.size(); ++index) {
    EXPECT_EQ(links_[index].packets[0], expected[index]);
    EXPECT_THAT(links_[index].gaps[0], IsEmpty());
  }
  EXPECT_EQ(unmapped.get_increase(), 1000);
  EXPECT_THAT(list_recent_warnings(),
              testing::Contains("input split: ignoring the frames of VLAN 4, which no link lists"));
}

TEST_F(SplitDispatcherTest, UnreadableFrameIsAGapOfItsLinkOrElseOfAll) {
  open_input({.split_rule = SplitRule::kVlan});
  dispatch_interval({build_tagged_frame(1), build_tagged_frame(2).substr(0, 30)});
  EXPECT_THAT(links_[0].gaps[0], IsEmpty());
  EXPECT_EQ(links_[1].gaps[0].size(), 1);
  dispatch_interval({build_tagged_frame(2).substr(0, 13)});
  for (const RecordingSink& link : links_) EXPECT_EQ(link.gaps[0].size(), 1);
}

TEST_F(SplitDispatcherTest, FindsTheVlanBehindAPortTagAndReportsAnEncryptedOneAsAGap) {
  const auto insert_header = [](const std::string& header) {
    return build_tagged_frame(2, 7).insert(12, header);
  };
  const std::string vn_tag = encode_words({0x89260000, 0}).substr(0, 6);
  const std::string port_extension_tag = encode_words({0x893f0000, 0x10000});
  const std::string macsec_tag = encode_words({0x88e50c00, 1});
  for (const FrameOptions& options : {FrameOptions{.split_rule = SplitRule::kVlan},
                                      FrameOptions{.direction_rule = DirectionRule::kVlan,
                                                   .vlan_ids = {{{2}, {}}},
                                                   .split_rule = SplitRule::kVlan}}) {
    open_input(options);
    dispatch_interval({insert_header(vn_tag), insert_header(port_extension_tag),
                       build_frame(make_syn(0)), insert_header(encode_words({0x08060001}))});
    EXPECT_EQ(links_[1].packets[0], std::vector(2, build_digest_input(make_syn(7))));
    for (const RecordingSink& link : links_) EXPECT_THAT(link.gaps[0], IsEmpty());
    dispatch_interval({insert_header(macsec_tag)});
    for (const RecordingSink& link : links_) EXPECT_EQ(link.gaps[0].size(), 1);
  }
  const FrameOptions by_vlan{DirectionRule::kVlan, {}, {{{2}, {3}}}};
  EXPECT_EQ(dispatch_all(by_vlan, {insert_header(macsec_tag)}).gaps[0].size(), 1);
}

TEST_F(SplitDispatcherTest, NewRoutesApplyToTheNextFrameWithoutAGap) {
  open_input({.direction_rule = DirectionRule::kLink, .split_rule = SplitRule::kVlan});
  dispatch_interval({build_tagged_frame(1), build_tagged_frame(2)});
  splitter_.set_routes(
      {{0, {&links_[0], wire::DIRECTION_IN}}, {2, {&links_[0], wire::DIRECTION_OUT}}});
  dispatch_interval({build_tagged_frame(1), build_tagged_frame(2, 7), build_frame(make_syn(8))});
  EXPECT_THAT(links_[0].packets, ElementsAre(ElementsAre(build_digest_input(make_syn(8))),
                                             ElementsAre(build_digest_input(make_syn(7)))));
  EXPECT_THAT(links_[0].gaps, ElementsAre(IsEmpty(), IsEmpty()));
  EXPECT_THAT(links_[1].packets, ElementsAre(IsEmpty(), IsEmpty()));
}

TEST_F(SplitDispatcherTest, SequenceLossOfOneSessionConcernsOnlyItsLink) {
  open_input({.tunnel = TunnelOptions{}, .split_rule = SplitRule::kTunnelId});
  const auto dispatch_numbers = [&](const std::vector<uint32_t>& first_numbers, uint32_t second) {
    std::vector<std::string> frames = build_erspan_frames(first_numbers, 1);
    frames.push_back(build_erspan_frames({second}, 2)[0]);
    dispatch_interval(frames);
  };
  dispatch_numbers({0}, 0);
  dispatch_numbers({2, 4, 6}, 1);
  EXPECT_EQ(links_[0].gaps[0].at(0).lost_fraction, 0.5);
  EXPECT_EQ(links_[0].lost_counts[0], 2);
  EXPECT_THAT(links_[1].gaps[0], IsEmpty());
  EXPECT_EQ(links_[1].lost_counts[0], 0);
}

TEST_F(SplitDispatcherTest, DividesKernelDropsLikeTheFramesAndCountsThemOnce) {
  open_input({.tunnel = TunnelOptions{}, .split_rule = SplitRule::kTunnelId});
  std::vector<std::string> frames = build_erspan_frames(list_numbers(0, 30), 1);
  std::ranges::copy(build_erspan_frames(list_numbers(0, 10), 2), std::back_inserter(frames));
  dispatcher_->add_local_loss(400);
  dispatch_interval(frames);
  EXPECT_EQ(links_[0].lost_counts[0], 300);
  EXPECT_EQ(links_[1].lost_counts[0], 100);
  dispatch_interval(build_erspan_frames({130, 231, 332}, 1));
  EXPECT_EQ(links_[0].lost_counts[0], 0);
}

TEST(FrameDispatcher, FollowsRestartedAndInterleavedSequenceCounters) {
  IntervalDispatcher dispatcher({.tunnel = TunnelOptions{}}, LinkType::kEthernet);
  dispatcher.dispatch_interval(build_erspan_frames({8999}));
  EXPECT_THAT(dispatcher.dispatch_interval(build_erspan_frames({9000, 0, 9001, 1})), IsEmpty());
  EXPECT_EQ(dispatcher.dispatch_interval(build_erspan_frames({3})).at(0).lost_fraction, 0.5);
}

TEST(FrameDispatcher, ReportsOnlyTheSequenceNumbersThatAWholeFanoutGroupMisses) {
  const CounterWatcher upstream_drops("probe_upstream_drops_total");
  const FrameOptions options{.tunnel = TunnelOptions{},
                             .sequence_merger = std::make_shared<SequenceMerger>()};
  IntervalDispatcher first(options, LinkType::kEthernet);
  IntervalDispatcher second(options, LinkType::kEthernet);
  const auto count_later_gaps = [&] {
    size_t count = 0;
    for (int interval = 0; interval < 3; ++interval) {
      count += first.dispatch_interval({}).size() + second.dispatch_interval({}).size();
    }
    return count;
  };
  first.dispatch_interval(build_erspan_frames({UINT32_MAX - 2}));
  ASSERT_EQ(count_later_gaps(), 1);

  EXPECT_THAT(first.dispatch_interval(build_erspan_frames({UINT32_MAX - 1, 1, 2, 4})), IsEmpty());
  EXPECT_THAT(first.dispatch_interval({}, 10s), IsEmpty());
  EXPECT_THAT(first.dispatch_interval({}), IsEmpty());
  EXPECT_THAT(second.dispatch_interval(build_erspan_frames({UINT32_MAX, 0, 3}), 13s), IsEmpty());
  EXPECT_EQ(count_later_gaps(), 0);

  first.dispatch_interval(build_erspan_frames({5, 9}));
  second.dispatch_interval(build_erspan_frames({6}));
  EXPECT_EQ(count_later_gaps(), 1);
  EXPECT_EQ(upstream_drops.get_increase(), 2);
}

TEST(MacAddress, ParsesEachNotationAndRejectsEveryTruncation) {
  EXPECT_TRUE(rc::check([](const MacAddress& address) {
    for (const std::string& text :
         {fmt::format("{:02x}", fmt::join(address, ":")),
          fmt::format("{:02X}", fmt::join(address, "-")),
          fmt::format("{:02x}", fmt::join(address, "")).insert(8, ".").insert(4, ".")}) {
      RC_ASSERT(parse_mac_address(text).value() == address);
      RC_ASSERT(!parse_mac_address(text.substr(0, *rc::gen::inRange<size_t>(0, text.size()))));
    }
  }));
}

}  // namespace
}  // namespace bifrost
