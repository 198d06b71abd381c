// segments-0.1.0/ was written by release 0.1.0 and must never be regenerated. Its process had the
// boot_id "boot", recorded make_stored_groups(), reported capture drops at kStoredGapTime, and was
// restarted once, at kStoredDowntime.
#include "common/files.h"
#include "tests/unit/digest/store_fixture.h"

namespace bifrost {
namespace {

constexpr TimePoint kStoredGapTime(1002500ms);
constexpr TimePoint kStoredDowntime(1004500ms);
constexpr TimePoint kUpgradeTime(1010s);

// Goes through the batch parser, so that a change of the digest input's layout fails too.
std::vector<DigestInput> parse_mixed_frames(uint32_t first_number, uint32_t count) {
  constexpr std::array kProtocols = {kProtocolTcp, kProtocolUdp, kProtocolIcmp};
  std::vector<std::string> frames;
  for (uint32_t number = first_number; number < first_number + count; ++number) {
    const bool is_ipv6 = number % 2 == 1;
    const auto make_address = [&](uint32_t subnet) {
      return parse_address(is_ipv6 ? fmt::format("2001:db8:{}::1", subnet)
                                   : fmt::format("198.18.{}.1", subnet))
          .value();
    };
    PacketSpec spec{.source = make_address(number % 251),
                    .destination = make_address(number % 17),
                    .protocol = kProtocols[number % 3],
                    .identification = number,
                    .fragment_offset = uint16_t(number % 11 == 0 ? 185 : 0),
                    .has_more_fragments = number % 13 == 0,
                    .source_port = uint16_t(number),
                    .tcp_sequence = number,
                    .payload_size = uint16_t(number % 19),
                    .payload_prefix = ~uint64_t{number}};
    if (number % 5 == 0) spec.vlan_id = 7;
    if (number % 7 == 0) spec.mpls_label = 16;
    frames.push_back(build_frame(spec));
  }
  std::vector<ByteSpan> spans;
  spans.reserve(count);
  for (const std::string& frame : frames) spans.push_back(to_byte_span(frame));
  PacketBatch batch;
  parse_packets(spans, LinkType::kEthernet, batch);
  EXPECT_EQ(batch.packet_count, count);
  return {batch.get_inputs().begin(), batch.get_inputs().end()};
}

std::vector<PacketGroup> make_stored_groups() {
  return {{parse_mixed_frames(0, 256), TimePoint(1000500ms), wire::DIRECTION_IN},
          {parse_mixed_frames(256, 256), TimePoint(1000500ms), wire::DIRECTION_OUT},
          // Fills every partition of its filter.
          {make_inputs(1'000'000, 34'000), TimePoint(1001500ms), wire::DIRECTION_IN},
          {parse_mixed_frames(512, 1), TimePoint(1003500ms), wire::DIRECTION_OUT},
          {parse_mixed_frames(513, 100), TimePoint(1005500ms), wire::DIRECTION_IN}};
}

class SegmentCompatibilityTest : public StoreTest {
 protected:
  void open_stored_segments() {
    store.reset();
    disk->files.clear();
    for (const auto& entry :
         std::filesystem::directory_iterator("tests/unit/digest/segments-0.1.0")) {
      disk->files[entry.path().filename()].content = read_file(entry.path()).value();
    }
    loop.reset_monotonic_clock();
    restart_process(kUpgradeTime.time_since_epoch());
  }

  void expect_every_packet_seen() {
    for (const PacketGroup& group : make_stored_groups()) {
      // A lookup takes at most 1,000 packets, all of one address family.
      std::map<std::pair<size_t, bool>, std::vector<DigestInput>> chunks;
      for (size_t index = 0; index < group.inputs.size(); ++index) {
        chunks[{index / 1000, group.inputs[index].is_ipv6()}].push_back(group.inputs[index]);
      }
      for (const auto& [key, inputs] : chunks) {
        EXPECT_EQ(get_verdict({inputs, group.time, group.direction}), "seen");
      }
    }
  }
};

TEST_F(SegmentCompatibilityTest, OpensEveryRecordOfRelease010) {
  const DegradedModeCounter damaged_segments("damaged_segment");
  open_stored_segments();
  EXPECT_EQ(damaged_segments.get_increase(), 0);
  EXPECT_EQ(store->get_sealed_through(), TimePoint(1006s));
  expect_every_packet_seen();
  for (const PacketGroup& group : make_stored_groups()) {
    const GroupAnswer answer = look_up(make_group(group.time, 100, group.direction));
    EXPECT_EQ(answer.match_count, 0);
    EXPECT_THAT(answer.gap_reasons, testing::IsEmpty());
  }
  EXPECT_EQ(get_verdict(make_group(kStoredGapTime)), "capture_drops");
  EXPECT_EQ(get_verdict(make_group(kStoredDowntime)), "not_recording");
}

TEST_F(SegmentCompatibilityTest, SearchesFiltersOfRelease010OnDisk) {
  options.memory_limit_bytes = 1;
  open_stored_segments();
  EXPECT_EQ(look_up(make_stored_groups()[2]).disk_bucket_count, 1);
  expect_every_packet_seen();
}

TEST_F(SegmentCompatibilityTest, RecoversSegmentsOfRelease010BesideNewOnes) {
  open_stored_segments();
  const PacketGroup new_group = record_buckets(2).front();
  restart_process();
  EXPECT_EQ(get_verdict(new_group), "seen");
  expect_every_packet_seen();
}

}  // namespace
}  // namespace bifrost
