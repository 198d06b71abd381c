#include "probe/packet_columns.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/packet_builder.h"
#include "probe/prefix_index.h"
#include "probe/sample_history.h"

namespace bifrost {
namespace {

class PacketColumnsTest : public testing::TestWithParam<InstructionSet> {
 protected:
  // The inputs beyond `packet_count` are stale, as in a reused batch.
  PacketColumns generate_batch(size_t packet_count) {
    const uint64_t ipv6_percent = std::array{0, 10, 100}[random_() % 3];
    for (DigestInput& input : batch_.inputs) {
      PacketSpec spec{.source_port = uint16_t(random_()),
                      .destination_port = uint16_t(random_()),
                      .tcp_flags = uint8_t(random_())};
      spec.source.is_ipv6 = spec.destination.is_ipv6 = random_() % 100 < ipv6_percent;
      for (IpAddress* address : {&spec.source, &spec.destination}) {
        std::generate_n(address->bytes.begin(), address->get_bytes().size(), std::ref(random_));
      }
      input = build_digest_input(spec);
    }
    batch_.packet_count = packet_count;
    return PacketColumns(batch_, GetParam());
  }

  InputBits select_expected(const auto& is_selected) const {
    return select_inputs(InputSet::make_full(batch_.packet_count).words, is_selected);
  }

  std::mt19937_64 random_{testing::UnitTest::GetInstance()->random_seed() + 1ULL};
  PacketBatch batch_;
};

TEST_P(PacketColumnsTest, SelectionsEqualPerPacketTestsAtEveryBatchSize) {
  for (size_t packet_count = 0; packet_count <= PacketBatch::kCapacity; ++packet_count) {
    const PacketColumns columns = generate_batch(packet_count);
    SubnetFilter filter;
    for (int count = 0; count < 200; ++count) {
      filter.high_bytes.insert(random_());
      filter.low_bytes.insert(random_());
    }
    EXPECT_EQ(columns.select_destinations(filter), select_expected([&](size_t index) {
                const uint64_t subnet = batch_.inputs[index].get_destination_subnet_key();
                return filter.high_bytes.contains(subnet >> 8) && filter.low_bytes.contains(subnet);
              }));
    EXPECT_EQ(columns.select_sources(filter), select_expected([&](size_t index) {
                const IpAddress source = batch_.inputs[index].get_source();
                const uint8_t* subnet_end = &source.bytes[source.is_ipv6 ? 4 : 1];
                return filter.high_bytes.contains(subnet_end[0]) &&
                       filter.low_bytes.contains(subnet_end[1]);
              }));

    std::vector<Ipv4RangeSet::Range> ranges(packet_count % 20);
    for (auto& [first, last] : ranges) {
      first = random_() % 2 == 0
                  ? load_big_u32(batch_.inputs[random_() % 8].get_source().bytes.data())
                  : random_();
      last = first + std::min<uint32_t>(~first, random_() >> (36 + random_() % 28));
    }
    const Ipv4RangeSet addresses(ranges);
    EXPECT_EQ(columns.select_ipv4_sources(addresses), select_expected([&](size_t index) {
                const IpAddress source = batch_.inputs[index].get_source();
                const uint32_t number = load_big_u32(source.bytes.data());
                return !source.is_ipv6 && std::ranges::any_of(ranges, [&](const auto& range) {
                  return range.first <= number && number <= range.last;
                });
              }));

    const uint8_t flags = random_() & kHandshakeFlags;
    EXPECT_EQ(columns.select_handshake_flags(flags), select_expected([&](size_t index) {
                return (batch_.inputs[index].get_tcp_flags().value() & kHandshakeFlags) == flags;
              }));

    PacketColumn<uint8_t> values;
    std::array<uint8_t, kSamplePartitionCount> max_values;
    std::ranges::generate(values, std::ref(random_));
    std::ranges::generate(max_values, std::ref(random_));
    EXPECT_EQ(columns.select_by_partition(values, max_values), select_expected([&](size_t index) {
                return values[index] <= max_values[get_sample_partition(batch_.inputs[index])];
              }));

    const FlowHash hash{random_(), random_() | 1};
    const auto get_rank = [&](size_t index) {
      const auto& bytes = batch_.inputs[index].bytes;
      return hash.get_rank(boost::endian::load_little_u32(&bytes[DigestInput::kIpv4SourceOffset]),
                           boost::endian::load_little_u32(&bytes[DigestInput::kUpperLayerOffset]));
    };
    for (const uint32_t max_rank : {get_rank(0) - 1, get_rank(0), get_rank(1), UINT32_MAX}) {
      EXPECT_EQ(columns.select_flows(hash, max_rank),
                select_expected([&](size_t index) { return get_rank(index) <= max_rank; }));
    }
  }
}

TEST_P(PacketColumnsTest, SubnetFilterPassesEveryDestinationOfItsPrefix) {
  for (int round = 0; round < 100; ++round) {
    const PacketColumns columns = generate_batch(1);
    const IpAddress address = batch_.inputs[0].get_destination();
    const std::array prefixes = {
        make_prefix(address, int(random_() % address.get_bit_count()) + 1)};
    EXPECT_TRUE(
        has_input(columns.select_destinations(PrefixIndex(prefixes).get_subnet_filter()), 0));
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, PacketColumnsTest,
                         testing::ValuesIn(list_supported_instruction_sets()));

}  // namespace
}  // namespace bifrost
